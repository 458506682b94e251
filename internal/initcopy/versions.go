package initcopy

import (
	"regexp"
	"slices"
	"strings"
)

// Each server's schema is dumped by its own version of PostgreSQL, and the versions write the same schema differently.

// ImpliedMember is a condition on a row of pg_depend that makes an object an extension's member. It holds for a type that comes with
// another object, as an array or a table's row type does. Only from version 17 on are all of those listed.
const ImpliedMember = `(classid = 'pg_type'::regclass AND EXISTS (
	SELECT FROM pg_depend whole WHERE (whole.classid, whole.objid, whole.deptype) = (pg_depend.classid, pg_depend.objid, 'i')))`

// forVersion leaves out of a dumped statement what an older major version has no way to record, and what the twins therefore align
// once their versions agree: the privilege MAINTAIN of 17, and the NOT NULL constraints of 18 as objects of their own.
func forVersion(major int32, kind, sql string) string {
	switch {
	case major < 17 && (kind == "ACL" || kind == "DEFAULT ACL") && strings.Contains(sql, "MAINTAIN"):
		return rewrite(sql, true, withoutMaintain)
	case major < 18 && (kind == "TABLE" || kind == "FOREIGN TABLE"), major < 17 && kind == "DOMAIN":
		return withPlainNotNulls(sql)
	}
	return sql
}

func hasText(text string) func(term) bool { return func(t term) bool { return t.text == text } }

func withoutMaintain(terms []term) (kept []term) {
	for len(terms) > 0 {
		end := slices.IndexFunc(terms, hasText(";")) + 1
		if end == 0 {
			end = len(terms)
		}
		statement := terms[:end]
		terms = terms[end:]
		switch i := slices.IndexFunc(statement, hasText("MAINTAIN")); {
		case i < 1:
			kept = append(kept, statement...)
		case statement[i-1].text == ",":
			kept = slices.Concat(kept, statement[:i-1], statement[i+1:])
		case startsWith(statement[i+1:], ",") && len(statement) > i+2:
			statement[i+2].space = " "
			kept = slices.Concat(kept, statement[:i], statement[i+2:])
		}
	}
	return kept
}

// withPlainNotNulls drops their names. One on an inherited column becomes a statement of its own, as older versions write it.
func withPlainNotNulls(sql string) string {
	var inherited []string
	sql = rewrite(sql, true, func(terms []term) (kept []term) {
		for len(terms) > 0 {
			startsItem := len(kept) == 0 || kept[len(kept)-1].text == ","
			switch {
			case len(terms) > 2 && terms[0].text == "CONSTRAINT" && startsWith(terms[2:], "NOT", "NULL"):
				terms = terms[2:]
			case startsItem && len(terms) > 2 && startsWith(terms, "NOT", "NULL") && (len(terms) == 3 || terms[3].text == ","):
				inherited = append(inherited, terms[2].text)
				if terms = terms[min(4, len(terms)):]; len(terms) == 0 {
					kept = kept[:max(0, len(kept)-1)]
				}
			default:
				kept, terms = append(kept, terms[0]), terms[1:]
			}
		}
		return kept
	})
	terms, rest := parseTerms(sql)
	name, end := slices.IndexFunc(terms, hasText("TABLE"))+1, slices.IndexFunc(terms, hasText(";"))
	if len(inherited) == 0 || end < name+3 {
		return sql
	}
	for _, column := range inherited {
		terms[end].text += "\nALTER TABLE ONLY " + terms[name].text + "." + terms[name+2].text + " ALTER COLUMN " + column + " SET NOT NULL;"
	}
	var out strings.Builder
	printTerms(&out, terms, true)
	return out.String() + rest
}

// allBefore17 is what ALL stands for on a table, less MAINTAIN.
const allBefore17 = " SELECT,INSERT,REFERENCES,DELETE,TRIGGER,TRUNCATE,UPDATE ON "

var (
	alterOfRelation = regexp.MustCompile(`(?m)^ALTER (SEQUENCE|VIEW|MATERIALIZED VIEW|FOREIGN TABLE) `)
	setNotNull      = regexp.MustCompile(`(?m)^ALTER TABLE ONLY .* SET NOT NULL;$`)
)

// AsInVersion gives the same text for the dumps of one object by a major version and by any later one. It is for comparing.
func AsInVersion(major int32, kind, sql string) string {
	sql = forVersion(major, kind, sql)
	if major < 17 && (kind == "ACL" || kind == "DEFAULT ACL") {
		return strings.NewReplacer(allBefore17, " ALL ON ", "S  TO ", "S TO ", "S  FROM ", "S FROM ").Replace(sql)
	}
	sql = alterOfRelation.ReplaceAllString(sql, "ALTER TABLE ")
	if kind == "TABLE" || kind == "FOREIGN TABLE" { // these come in another order
		return setNotNull.ReplaceAllString(sql, "") + strings.Join(slices.Sorted(slices.Values(setNotNull.FindAllString(sql, -1))), "")
	}
	if strings.HasSuffix(kind, "VIEW") || kind == "RULE" || kind == "FUNCTION" || kind == "PROCEDURE" {
		return rewrite(sql, true, withoutSoleQualifiers)
	}
	return sql
}

// withoutSoleQualifiers takes a table's name off the columns of each query that has only that table. Version 15 writes it, and later ones
// mostly do not. It stays in the queries within, where it tells one column from another.
func withoutSoleQualifiers(terms []term) []term {
	from := slices.IndexFunc(terms, hasText("FROM"))
	if from < 0 || !slices.ContainsFunc(terms[:from], hasText("SELECT")) {
		return terms
	}
	ends := []string{";", "WHERE", "GROUP", "HAVING", "WINDOW", "ORDER", "LIMIT", "OFFSET", "FETCH", "FOR", "UNION", "INTERSECT", "EXCEPT", "TABLESAMPLE"}
	name := ""
	for i := from + 1; i < len(terms) && !slices.Contains(ends, terms[i].text) && (terms[i].text != "WITH" || startsWith(terms[i+1:], "ORDINALITY")); i++ {
		if terms[i].text == "," {
			return terms
		} else if terms[i].text != "(" {
			name = terms[i].text
		}
	}
	return withoutQualifier(terms, name)
}

func withoutQualifier(terms []term, name string) (kept []term) {
	for i := 0; i < len(terms); i++ {
		t := terms[i]
		if startsWith(terms[i:], name, ".") && i+2 < len(terms) {
			terms[i+2].space = t.space
			i++
			continue
		}
		if !slices.ContainsFunc(t.inner, hasText("SELECT")) {
			t.inner = withoutQualifier(t.inner, name)
		}
		kept = append(kept, t)
	}
	return kept
}
