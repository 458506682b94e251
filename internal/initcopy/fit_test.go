package initcopy_test

import "testing"

// A restore stores rows with the same code.
func TestACopyTakesWhatFitsOnlyAsThePrimaryStoredIt(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `SET default_toast_compression = lz4;
		CREATE TABLE links (url text PRIMARY KEY); CREATE INDEX ON links (lower(url));
		INSERT INTO links SELECT string_agg(md5(i::text), '') || repeat('0', 500) FROM generate_series(1, 78) i;
		CREATE UNIQUE INDEX ON links ((url || '')); ALTER TABLE links ADD EXCLUDE ((url || '0') WITH =);
		CREATE TABLE mixed AS TABLE links; CREATE INDEX ON mixed (lower(url)); CREATE INDEX ON mixed USING gin ((ARRAY[lower(url)]));
		SET default_toast_compression = pglz; -- it spends two bytes on a short repetition, and lz4 three
		INSERT INTO mixed SELECT string_agg(substr('alpha bravo delta hotel india oscar romeo tango ', get_byte(sha256(i::text::bytea), 0) % 8 * 6 + 1, 6), '')
		FROM generate_series(1, 2000) i;
		CREATE TABLE notes (body text PRIMARY KEY); INSERT INTO notes VALUES (repeat('abc', 10000));
		ALTER TABLE notes ALTER body SET STORAGE EXTERNAL;
		CREATE TABLE documents (body text); INSERT INTO documents SELECT string_agg(md5(i::text), '') FROM generate_series(1, 2000) i;
		ALTER TABLE documents ALTER body SET STORAGE PLAIN`)
	w.finish()
	if got := w.ask(`SELECT (length(url), length(n.body), length(d.body)) FROM public.links, public.notes n, public.documents d`); got != "(2996,30000,64000)" {
		t.Errorf("the copy has values of the lengths %s", got)
	}
	w.ask(`set_config('enable_seqscan', 'off', false)`)
	if got := w.ask(`SELECT count(*) FROM public.mixed a WHERE (SELECT count(*) FROM public.mixed b WHERE lower(b.url) = a.url) = 1
		AND (SELECT count(*) FROM public.mixed b WHERE ARRAY[lower(b.url)] @> ARRAY[a.url]) = 1`); got != "2" {
		t.Errorf("the indexes find %s rows", got)
	}
	if got := w.ask(`SELECT count(*) FROM pg_index WHERE indrelid IN ('public.links'::regclass, 'public.mixed'::regclass) AND indisvalid`); got != "6" {
		t.Errorf("%s indexes are valid", got)
	}
}
