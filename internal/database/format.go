package database

import (
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/release"
)

// The extension's version in this release, and in the one that "tidemark upgrade" starts from.
const (
	ExtensionVersion       = "2.0"
	FormerExtensionVersion = "1.0"
)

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

// Check fails if the library or the catalog is of another release. That one of them is absent is for others to say.
func (f Formats) Check(server config.Server) error {
	what := fmt.Sprintf("server %q", server.Name)
	switch {
	case f.Library > release.Format:
		return problem.Newer(what).WithDetail("Its library has format %d, and this release has %d.", f.Library, release.Format)
	case f.Catalog != "" && f.Catalog != ExtensionVersion && f.Catalog != FormerExtensionVersion:
		return problem.Newer(what).WithDetail("Its extension has version %s, and this release has %s.", f.Catalog, ExtensionVersion)
	case f.Library != 0 && f.Library < release.Format:
		return problem.Older(what).WithDetail("It still has that release's library loaded. Install the new extension, and restart PostgreSQL.")
	case f.Catalog == FormerExtensionVersion:
		return problem.Older(what).WithDetail("Its extension has version %s, and this release has %s.", f.Catalog, ExtensionVersion)
	}
	return nil
}
