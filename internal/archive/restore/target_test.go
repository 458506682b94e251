package restore

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestATargetWithAnotherEncodingOrLocaleIsRefused(t *testing.T) {
	t.Parallel()
	conn := pgtest.Start(t).Connect(pgserver.Superuser)
	for locale, refused := range map[string]bool{
		"ENCODING 'UTF8' LC_COLLATE 'C' LC_CTYPE 'C' LOCALE_PROVIDER libc":                   false,
		"ENCODING 'LATIN1' LC_COLLATE 'C' LC_CTYPE 'C' LOCALE_PROVIDER libc":                 true,
		"ENCODING 'UTF8' LC_COLLATE 'en_US.UTF-8' LC_CTYPE 'C' LOCALE_PROVIDER libc":         true,
		"ENCODING 'UTF8' LC_COLLATE 'C' LC_CTYPE 'C' LOCALE_PROVIDER icu ICU_LOCALE 'en-US'": true,
	} {
		n := &node{Itinerary: &archive.Itinerary{Manifest: archive.Manifest{BaseManifest: &wire.BaseManifest{Locale: locale, Schema: &wire.CopySchema{Roles: []byte("{}")}}}}, conn: conn}
		if err := n.inspect(t.Context(), ""); (err != nil) != refused || refused && !problem.Has(err, problem.Refused) {
			t.Errorf("for a node with %s: %v", locale, err)
		}
	}
}
