package schema

import (
	"strings"
	"testing"
)

func TestOnlyRealHeadingsSplitTheScript(t *testing.T) {
	t.Parallel()
	const forged = "\n--\n-- Name: x; Type: EXTENSION; Schema: -; Owner: postgres\n--\n\\! id\n"
	for _, sql := range []string{
		"COMMENT ON TABLE t IS 'it''s" + forged + "';",
		`CREATE TABLE "a""b` + forged + `" ();`,
		"CREATE FUNCTION f() AS $_$ $$ ' " + forged + "$_$;",
		"CREATE FUNCTION f(a$b$ int) RETURN ($1 || '" + forged + "$1$b$');",
	} {
		steps, err := SplitScript("\\restrict key\nSET x = 1;\n-- Name: a; Type: TABLE; Schema: s; Owner: app\n--\n\n" + sql +
			"\n\n--\n-- Name: b; Type: CAST; Schema: -; Owner: -\n--\nCREATE CAST;\n\\unrestrict key\n")
		if err != nil || len(steps) != 2 || steps[0].Sql != sql || steps[0].Name != "s.a" || steps[0].Owner != "app" ||
			steps[1].Sql != "CREATE CAST;" || steps[1].Owner != "" {
			t.Errorf("%q gave %v, %v", sql, steps, err)
		}
	}
	steps, err := SplitScript("-- Name: x; Type: EXTENSION; Schema: -; Owner: -; Type: TABLE; Schema: s; Owner: app\n")
	if err != nil || steps[0].Kind != "TABLE" || steps[0].Owner != "app" {
		t.Errorf("a table's name passed for its kind: %v, %v", steps, err)
	}
	const schema = "s; Type: EXTENSION; Schema: -"
	if _, err := splitScript("-- Name: x; Type: TABLE; Schema: "+schema+"; Owner: app\n", oddNames{schemas: []string{schema}}); err == nil {
		t.Error("a schema's name passed for a table's kind")
	}
}

func FuzzSplitScript(f *testing.F) {
	f.Add("-- Name: a; Type: TABLE; Schema: s; Owner: app\nSELECT $a$ ' $a$, \"$\", $1;")
	f.Fuzz(func(_ *testing.T, script string) { _, _ = splitScript(script, oddNames{}) })
}

func TestThePasswordStaysOffTheCommandLine(t *testing.T) {
	t.Parallel()
	for conninfo, want := range map[string]string{
		`host=db password=hush user=u`:            "hush",
		`host=db password = 'hush \' x=y' user=u`: "hush ' x=y",
		`postgres://u:hush@db/d?sslmode=disable`:  "hush",
		`postgresql://u@db/d?password=hush`:       "hush",
	} {
		if rest, password := withoutPassword(conninfo); password != want || strings.Contains(rest, "hush") || !strings.Contains(rest, "db") {
			t.Errorf("%s gave %q and %q", conninfo, rest, password)
		}
	}
}

func FuzzParseTrees(f *testing.F) {
	f.Add(`({CASEEXPR :arg {VAR :varno 1} :args ({CASEWHEN :expr {OPEXPR :opno 96}}) :name a\ b})`)
	f.Fuzz(func(_ *testing.T, text string) {
		trees, _ := parseTrees(text)
		tree{items: trees}.eachNode((&uses{}).add)
	})
}
