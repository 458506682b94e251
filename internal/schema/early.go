package schema

import (
	"context"
	"regexp"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
)

// Index is an index that needs nothing but its table's rows, so it need not wait for Complete.
type Index struct {
	Table change.TableID
	// Exclusive says that no other index of the table can be built meanwhile.
	Exclusive bool
	// Build takes a connection from ConnectWorker. Complete then leaves the index out.
	Build func(context.Context, *pgx.Conn) error
}

// EarlyIndexes gives those of the indexes that Install has left out which may be built in any order.
func (l *Loader) EarlyIndexes(ctx context.Context) ([]Index, error) {
	tables := map[string]change.TableID{}
	var name string
	var id int64
	rows, _ := l.Conn.Query(ctx, `
		SELECT format('%I.%I', nspname, relname), id
		FROM tidemark.tables t JOIN pg_class c ON c.oid = t.relid JOIN pg_namespace n ON n.oid = relnamespace WHERE relkind = 'r'`)
	if _, err := pgx.ForEachRow(rows, []any{&name, &id}, func() error {
		tables[name] = change.TableID(id)
		return nil
	}); err != nil {
		return nil, err
	}
	steps, err := pendingSteps(ctx, l.Conn, false)
	silent := *l
	silent.Ran = nil
	var indexes []Index
	for _, s := range independent(steps) {
		if id, found := tables[s.table()]; found {
			indexes = append(indexes, Index{id, s.Kind == "CONSTRAINT", func(ctx context.Context, conn *pgx.Conn) error { return silent.runStep(ctx, conn, s) }})
		}
	}
	return indexes, err
}

// independent picks the indexes that cannot depend on a step before them. Trying and failing would not tell: in place
// of a function that is still missing, an expression could get another of the same name. An index that calls a function
// other than PostgreSQL's own waits too, because that function may read a table whose rows are not in yet.
func independent(steps []step) (indexes []step) {
	routines := false
	for _, s := range steps {
		switch s.Kind {
		case "INDEX", "CONSTRAINT":
			onlyColumns := strings.Count(s.SQL, "(") == 1 && !strings.Contains(s.SQL, " WHERE ")
			if s.passages == nil && (onlyColumns || !routines && !qualifiedCall.MatchString(s.SQL)) {
				indexes = append(indexes, s)
			}
		case "FUNCTION", "PROCEDURE", "AGGREGATE":
			routines = true
		case "DEFAULT", "SEQUENCE OWNED BY", "CHECK CONSTRAINT", "VIEW", "MATERIALIZED VIEW", "FOREIGN TABLE", "COMMENT":
		default:
			return indexes
		}
	}
	return indexes
}

const identifier = `(?:"(?:[^"]|"")+"|[^\s".]+)`

// qualifiedCall finds a call such as public.f( or OPERATOR(public.+). pg_dump leaves only PostgreSQL's own unqualified.
var qualifiedCall = regexp.MustCompile(`\.` + identifier + `\(|OPERATOR\(`)

var indexHead = regexp.MustCompile(`^(?:ALTER TABLE ONLY|CREATE (?:UNIQUE )?INDEX ` + identifier + ` ON) (` + identifier + `\.` + identifier + `)\s`)

// table gives the name of an index's table as pg_dump wrote it, or nothing.
func (s step) table() string {
	if match := indexHead.FindStringSubmatch(s.SQL); match != nil {
		return match[1]
	}
	return ""
}
