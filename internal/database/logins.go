package database

import (
	"context"
	"net/url"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
)

// The roles with which a process logs in to a server that is not its own, so that no machine needs another's superuser
// password. extension/sql/45_logins.sql has all that they may do. Use them with config.Server.As.
const (
	PeerLogin  = "tidemark_peer"
	LeaseLogin = "tidemark_lease"
)

// connectNarrowly logs in with server.Login. If the server turns that role away, it may try the conninfo's own user: an
// operator's desk has only that password, and a deployment need not have the narrow roles.
func connectNarrowly(ctx context.Context, server config.Server, purpose string) (*pgx.Conn, error) {
	narrow := server
	narrow.Conninfo = withUser(server.Conninfo, server.Login)
	settings, err := Settings(narrow, purpose)
	if err != nil {
		return nil, err
	}
	// Only a superuser may set these, and a narrow role handles no rows.
	delete(settings.RuntimeParams, "tidemark.internal")
	delete(settings.RuntimeParams, "temp_file_limit")
	for name := range quietSettings {
		delete(settings.RuntimeParams, name)
	}
	settings.RuntimeParams["tidemark.announce_fence"] = "off"
	own, err := Settings(server, purpose)
	if err != nil {
		return nil, err
	}
	// As with PGPASSWORD, or a line of the password file that matches every user.
	if settings.Password == own.Password {
		keepFromClear(settings)
	}
	conn, err := pgx.ConnectConfig(ctx, settings)
	if err == nil {
		return conn, nil
	}
	const invalidAuthorization, noPrivilege = "28", "42501"
	if code := ServerError(err).Code; strings.HasPrefix(code, invalidAuthorization) || code == noPrivilege {
		if conn := connectInstead(ctx, own, settings.Password); conn != nil {
			return conn, nil
		}
	}
	return nil, Unreachable(server, err)
}

// connectInstead logs in as the conninfo's own user after a narrow role was turned away, or gives nil.
//
// Whoever answers at that address may have turned the role away on purpose, to be offered the superuser's password. And a
// password file that matches every host offers that of this machine's own node. So a machine that has been given a password for
// the narrow role never offers another. One that has not been given any never sends the superuser's in clear.
func connectInstead(ctx context.Context, own *pgx.ConnConfig, narrowPassword string) *pgx.Conn {
	if narrowPassword != "" && own.Password != narrowPassword {
		return nil
	}
	keepFromClear(own)
	conn, err := pgx.ConnectConfig(ctx, own)
	if err != nil {
		return nil
	}
	return conn
}

// keepFromClear refuses a server that asks for the password in clear, unless the conninfo says which methods it accepts.
func keepFromClear(settings *pgx.ConnConfig) {
	if settings.RequireAuth == "" && settings.Password != "" {
		settings.RequireAuth = "!password"
	}
}

// withUser changes the conninfo's text, because the password file is searched while that is parsed.
func withUser(conninfo, user string) string {
	if !strings.HasPrefix(conninfo, "postgres://") && !strings.HasPrefix(conninfo, "postgresql://") {
		return conninfo + " user=" + user
	}
	address, query, _ := strings.Cut(conninfo, "?")
	parameters, _ := url.ParseQuery(query) // the conninfo's own parser will report what is wrong with it
	parameters.Set("user", user)
	return address + "?" + strings.ReplaceAll(parameters.Encode(), "+", "%20")
}
