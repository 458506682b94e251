package schema

import (
	"slices"
	"testing"
)

func TestOnlyAnIndexThatNeedsNoPendingStepComesEarly(t *testing.T) {
	t.Parallel()
	var tables []string
	for _, s := range independent([]step{
		{Kind: "DEFAULT"},
		{Kind: "INDEX", SQL: `CREATE UNIQUE INDEX "a "" ON b.c " ON "odd. one".t1 USING btree (lower(x));`},
		{Kind: "INDEX", SQL: `CREATE INDEX i ON ONLY s.parted USING btree (x);`},
		{Kind: "INDEX", SQL: `CREATE INDEX i ON s.t6 USING gist (public.st_transform(x, 3857));`},
		{Kind: "FUNCTION"},
		{Kind: "INDEX", SQL: `CREATE INDEX i ON s.t2 USING btree (s.f(x));`},
		{Kind: "INDEX", SQL: `CREATE INDEX i ON s.t3 USING btree (x) WHERE y;`},
		{Kind: "CONSTRAINT", SQL: "ALTER TABLE ONLY s.t4\n    ADD CONSTRAINT k PRIMARY KEY (x, y);"},
		{Kind: "OPERATOR CLASS"},
		{Kind: "INDEX", SQL: `CREATE INDEX i ON s.t5 USING btree (x);`},
	}) {
		tables = append(tables, s.table())
	}
	if want := []string{`"odd. one".t1`, "", "s.t4"}; !slices.Equal(tables, want) {
		t.Errorf("it gave %q, not %q", tables, want)
	}
}
