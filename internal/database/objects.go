package database

import (
	"context"

	"github.com/tidemark-db/tidemark/extension"
)

// MissingObjects names some of the functions, tables and views that this build needs and a server's extension lacks. The extension's
// version cannot tell, since builds that differ in those have had the same. The former version is a release's, and has all that is needed until the upgrade.
func MissingObjects(ctx context.Context, q Querier) (missing []string, err error) {
	if f, err := ReadFormats(ctx, q); err != nil || f.Catalog == FormerExtensionVersion {
		return nil, err
	}
	err = q.QueryRow(ctx, `
		SELECT ARRAY(
			SELECT 'tidemark.' || name FROM (
				SELECT unnest($1::text[])
				EXCEPT SELECT proname::text FROM pg_proc WHERE pronamespace = 'tidemark'::regnamespace
				EXCEPT SELECT relname::text FROM pg_class WHERE relnamespace = 'tidemark'::regnamespace) lacking (name)
			ORDER BY 1 LIMIT 5)`, extension.Objects()).Scan(&missing)
	return missing, err
}
