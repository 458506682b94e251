package database

import (
	"net/netip"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"
)

// trustsAnybody reports whether a conninfo can reach another machine without checking its certificate. Whoever answers
// there would get a superuser's login, and then the rows. Every sslmode below verify-ca does that.
func trustsAnybody(conninfo string) (bool, error) {
	settings, err := pgconn.ParseConfig(conninfo)
	if err != nil {
		return false, err
	}
	tried := append(settings.Fallbacks, &pgconn.FallbackConfig{Host: settings.Host, Port: settings.Port, TLSConfig: settings.TLSConfig})
	return slices.ContainsFunc(tried, func(to *pgconn.FallbackConfig) bool {
		network, _ := pgconn.NetworkAddress(to.Host, to.Port)
		address, _ := netip.ParseAddr(to.Host)
		local := network == "unix" || to.Host == "localhost" || address.IsLoopback()
		return !local && (to.TLSConfig == nil || to.TLSConfig.InsecureSkipVerify && to.TLSConfig.VerifyPeerCertificate == nil)
	}), nil
}
