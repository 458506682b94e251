package prepare

import (
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
)

// accessLines gives the lines of pg_hba.conf that let each role in from the machines that need it, and from no other.
func accessLines(cfg *config.Config, server config.Server, login *pgx.ConnConfig) (lines []string) {
	kind := "hostssl"
	if login.TLSConfig == nil || slices.ContainsFunc(login.Fallbacks, isPlain) {
		kind = "host"
	}
	allow := func(role, address string) {
		host, _, _ := net.SplitHostPort(address)
		if ip, err := netip.ParseAddr(host); err == nil {
			host = netip.PrefixFrom(ip, ip.BitLen()).String()
		}
		if line := fmt.Sprintf("%s %s %s %s scram-sha-256", kind, quote(login.Database), quote(role), host); !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	for _, member := range cfg.Cluster(server.Cluster).Node(server.Node).Servers {
		allow(login.User, member.Address)
	}
	for _, cluster := range cfg.Clusters {
		for _, coordinator := range cluster.Coordinators {
			allow(database.LeaseLogin, coordinator.Address)
			allow(database.PeerLogin, coordinator.Address)
		}
	}
	for _, cluster := range cfg.Clusters {
		for _, other := range cluster.Servers() {
			allow(database.PeerLogin, other.Address)
		}
	}
	return append(lines, fmt.Sprintf("# %s %s %s,%s YOUR-DESK scram-sha-256", kind, quote(login.Database), quote(login.User), quote(database.PeerLogin)))
}

func isPlain(fallback *pgconn.FallbackConfig) bool { return fallback.TLSConfig == nil }

// quote keeps a name from being read as a keyword, such as "all", or as a list.
func quote(name string) string { return `"` + strings.ReplaceAll(name, `"`, `""`) + `"` }
