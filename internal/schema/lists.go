package schema

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
)

// listSettings gives each function's settings that are lists of names, with the names as PostgreSQL reads them. It lowers letters
// beyond ASCII only in an encoding of single bytes.
const listSettings = `
	SELECT p.oid, option_name, ARRAY(
		SELECT CASE WHEN m[1] IS NOT NULL THEN replace(m[1], '""', '"')
		            WHEN pg_encoding_max_length(pg_char_to_encoding(getdatabaseencoding())) = 1 THEN lower(m[2] COLLATE "default") COLLATE "C"
		            ELSE lower(m[2] COLLATE "C") END
		FROM regexp_matches(option_value, '"((?:[^"]|"")*)"|([^, \t\n\r\f]+)', 'g') WITH ORDINALITY names (m, place) ORDER BY place)
	FROM pg_proc p, pg_options_to_table(proconfig) WHERE option_name IN ('search_path', 'temp_tablespaces')`

// keepListSettings mends a flaw of pg_dump. With SET search_path FROM CURRENT a function keeps the text that its session had, where
// a name without quotes stands for its lower case. pg_dump quotes it as it is, which is another schema. For an empty list it writes
// nothing, which is no SQL.
func keepListSettings(ctx context.Context, q database.Querier, dump *script) error {
	function := address{class: pgProc}
	var setting string
	var names []string
	rows, _ := q.Query(ctx, listSettings)
	_, err := pgx.ForEachRow(rows, []any{&function.oid, &setting, &names}, func() error {
		if step := dump.of[function]; step != nil {
			step.Sql = withList(step.Sql, setting, names)
		}
		return nil
	})
	return err
}

func withList(sql, setting string, names []string) string {
	for i, name := range names {
		names[i] = strings.ReplaceAll(name, "'", "''")
	}
	return rewrite(sql, true, func(terms []term) []term {
		for i := range terms {
			if startsWith(terms[i:], "SET", setting, "TO") {
				terms[i+2].text += " '" + strings.Join(names, "', '") + "'"
				for j := i + 3; j < len(terms) && (terms[j].text == "," || terms[j].text[0] == '\''); j++ {
					terms[j] = term{}
				}
			}
		}
		return terms
	})
}
