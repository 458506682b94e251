package seed_test

import "testing"

// A restore stores rows with the same code.
func TestACopyTakesWhatFitsOnlyAsThePrimaryStoredIt(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `SET default_toast_compression = lz4;
		CREATE TABLE links (url text PRIMARY KEY); CREATE INDEX ON links (lower(url));
		INSERT INTO links SELECT string_agg(md5(i::text), '') || repeat('0', 500) FROM generate_series(1, 78) i;
		CREATE TABLE notes (body text PRIMARY KEY); INSERT INTO notes VALUES (repeat('abc', 10000));
		ALTER TABLE notes ALTER body SET STORAGE EXTERNAL;
		CREATE TABLE documents (body text); INSERT INTO documents SELECT string_agg(md5(i::text), '') FROM generate_series(1, 2000) i;
		ALTER TABLE documents ALTER body SET STORAGE PLAIN`)
	w.finish()
	if got := w.ask(`SELECT (length(url), length(n.body), length(d.body)) FROM public.links, public.notes n, public.documents d`); got != "(2996,30000,64000)" {
		t.Errorf("the copy has values of the lengths %s", got)
	}
}
