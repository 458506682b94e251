package schema

import "testing"

func TestCanonicalKeepsWhatMatters(t *testing.T) {
	t.Parallel()
	for a, b := range map[string]string{
		`CHECK (((a OR b) AND c))`:                          `CHECK ((a OR b AND c))`,
		`CHECK (((a AND b) OR c))`:                          `CHECK ((a AND (b OR c)))`,
		`CHECK ((x = ANY ((ARRAY['a'::varchar])::text[])))`: `CHECK ((x = ANY (ARRAY[('b'::varchar)::text])))`,
		`SELECT 'x'::text AS label`:                         `SELECT 'x'::text AS name`,
		`DEFAULT 'a  b'`:                                    `DEFAULT 'a b'`,
		`ROW(1, NULL::integer IS NULL)`:                     `ROW(1, NULL)`,
		`AS $$ a  b $$`:                                     `AS $$ a b $$`,
	} {
		if Canonical(a) == Canonical(b) {
			t.Errorf("%s passes for %s", a, b)
		}
	}
}

func FuzzCanonical(f *testing.F) {
	f.Add(`CHECK (((a AND b) AND (x = ANY ((ARRAY['a'::character varying])::text[])))) AS text`)
	f.Fuzz(func(_ *testing.T, sql string) { Canonical(sql) })
}
