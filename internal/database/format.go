package database

import (
	"cmp"
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
)

// The extension's version in this release, and in the one before.
const (
	ExtensionVersion       = "5.0"
	FormerExtensionVersion = "4.0"
)

var catalogFormats = map[string]int{ExtensionVersion: release.Format, FormerExtensionVersion: release.FormerFormat, "3.0": 3, "2.0": 2, "1.0": 1}

// Formats says how a server stores things.
type Formats struct {
	// Library is the format of the library that is loaded, or 0 if none is.
	Library int
	// Catalog is the extension's version, which covers all its tables, history among them. It is empty if the extension is not created.
	Catalog string
}

// The library of format 1 has no tidemark.format.
const formatsSQL = `
	CASE WHEN current_setting('tidemark.format', true) ~ '^[0-9]{1,6}$' THEN current_setting('tidemark.format')::int
	     WHEN current_setting('tidemark.receipt_format', true) IS NOT NULL THEN 1 ELSE 0 END,
	coalesce((SELECT extversion FROM pg_extension WHERE extname = 'tidemark'), '')`

// ReadFormats works on a replica too.
func ReadFormats(ctx context.Context, q Querier) (f Formats, err error) {
	err = q.QueryRow(ctx, `SELECT `+formatsSQL).Scan(&f.Library, &f.Catalog)
	return f, err
}

// Updated reports whether a server's extension has this release's version. Then every process and server of its deployment runs this release.
func Updated(ctx context.Context, q Querier) (bool, error) {
	f, err := ReadFormats(ctx, q)
	return f.Catalog == ExtensionVersion, err
}

// RequireFormats is ReadFormats and Check.
func RequireFormats(ctx context.Context, q Querier, server config.Server) error {
	f, err := ReadFormats(ctx, q)
	return cmp.Or(err, f.Check(server))
}

// RequireFormatOf refuses a server that an upgrade of its deployment has left behind, such as one with an old disk.
func RequireFormatOf(ctx context.Context, q Querier, server config.Server, role fleet.Role) error {
	f, err := ReadFormats(ctx, q)
	return cmp.Or(err, f.CheckSince(server, max(role.Format, release.FormerFormat)))
}

// Check fails if this release cannot work with the library or the catalog. That one of them is absent is for others to say.
func (f Formats) Check(server config.Server) error { return f.CheckSince(server, release.FormerFormat) }

// CheckSince is Check for work that needs at least this format.
func (f Formats) CheckSince(server config.Server, format int) error {
	if err := f.CheckKnown(server); err != nil {
		return err
	}
	switch catalog := catalogFormats[f.Catalog]; {
	case f.Library != 0 && f.Library < max(format, catalog):
		return problem.Older(nameServer(server), cmp.Or(catalog, release.Format)).
			WithDetail("It still has that release's library loaded. Install the new extension, and restart PostgreSQL.")
	case f.Catalog != "" && catalog < format:
		return problem.Older(nameServer(server), catalog).WithDetail("Its extension has version %s, and this release has %s.", f.Catalog, ExtensionVersion)
	}
	return nil
}

// CheckKnown fails only if one of them is of a later release. It is for a replica, which may not have replayed its leader's update yet.
func (f Formats) CheckKnown(server config.Server) error {
	switch {
	case f.Library > release.Format:
		return problem.Newer(nameServer(server)).WithDetail("Its library has format %d, and this release has %d.", f.Library, release.Format)
	case f.Catalog != "" && catalogFormats[f.Catalog] == 0:
		return problem.Newer(nameServer(server)).WithDetail("Its extension has version %s, and this release has %s.", f.Catalog, ExtensionVersion)
	}
	return nil
}

func nameServer(server config.Server) string { return fmt.Sprintf("server %q", server.Name) }
