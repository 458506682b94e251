package database_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// sourceTexts is the strings that the product's source spells out, also in pieces and through named values.
type sourceTexts struct {
	files  *token.FileSet
	named  map[string]ast.Expr // by "package.name"
	parsed []*ast.File
}

func readSourceTexts(t *testing.T, folders ...string) sourceTexts {
	s := sourceTexts{files: token.NewFileSet(), named: map[string]ast.Expr{}}
	for _, folder := range folders {
		pgtest.Must(t, filepath.WalkDir(folder, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") || strings.HasSuffix(path, ".pb.go") {
				return err
			}
			file, err := parser.ParseFile(s.files, path, nil, parser.SkipObjectResolution)
			s.parsed = append(s.parsed, file)
			return err
		}))
	}
	for _, file := range s.parsed {
		ast.Inspect(file, func(node ast.Node) bool {
			if spec, is := node.(*ast.ValueSpec); is && len(spec.Values) == len(spec.Names) {
				for i, name := range spec.Names {
					s.named[file.Name.Name+"."+name.Name] = spec.Values[i]
				}
			}
			return true
		})
	}
	return s
}

// text gives an expression's value, with "true" for any part that only the running program knows.
func (s sourceTexts) text(pkg string, e ast.Expr, depth int) string {
	switch e := e.(type) {
	case *ast.BasicLit:
		if text, err := strconv.Unquote(e.Value); err == nil {
			return text
		}
	case *ast.BinaryExpr:
		return s.text(pkg, e.X, depth) + s.text(pkg, e.Y, depth)
	case *ast.Ident:
		if depth < 10 {
			return s.text(pkg, s.named[pkg+"."+e.Name], depth+1)
		}
	case *ast.SelectorExpr:
		if from, is := e.X.(*ast.Ident); is {
			return s.text(from.Name, e.Sel, depth)
		}
	}
	return "true"
}

// preparable maps the place of each text that the server takes for a statement to that text.
func (s sourceTexts) preparable(t *testing.T, conn *pgx.Conn) map[string]string {
	statements := map[string]string{}
	for _, file := range s.parsed {
		ast.Inspect(file, func(node ast.Node) bool {
			switch node.(type) {
			case *ast.BasicLit, *ast.BinaryExpr:
				text := s.text(file.Name.Name, node.(ast.Expr), 0)
				if !strings.Contains(text, "SELECT") && !strings.Contains(text, "UPDATE ") && !strings.Contains(text, " FROM ") {
					return true
				}
				if _, err := conn.PgConn().Prepare(t.Context(), "", text, nil); err == nil {
					statements[s.files.Position(node.Pos()).String()] = text
					return false
				}
			}
			return true
		})
	}
	return statements
}

// Databases that date from before PostgreSQL 8.3 often have such casts. With one, 'a' || 1 fits two operators equally well.
func TestImplicitCastsToTextMakeNoneOfOurQueriesAmbiguous(t *testing.T) {
	t.Parallel()
	conn := pgtest.Start(t).Connect(pgserver.Superuser)
	exec := func(sql string) error { _, err := conn.Exec(t.Context(), sql); return err }
	pgtest.Must(t, exec(`SET tidemark.internal = on; SET search_path = pg_catalog, pg_temp`))
	statements := readSourceTexts(t, "..", "../../client").preparable(t, conn)
	if len(statements) < 500 {
		t.Fatalf("only %d statements were found", len(statements))
	}
	for _, from := range strings.Fields(`int2 int4 int8 oid float4 float8 numeric date time timetz timestamp timestamptz interval uuid pg_lsn xid xid8
		regclass regtype regrole regproc regprocedure regoperator regnamespace regcollation regconfig regdictionary`) {
		pgtest.Must(t, exec(`CREATE CAST (`+from+` AS text) WITH INOUT AS IMPLICIT`))
	}
	for place, text := range statements {
		if _, err := conn.PgConn().Prepare(t.Context(), "", text, nil); err != nil {
			at := int(database.ServerError(err).Position)
			t.Errorf("%s: %v, near %q", place, err, text[max(0, at-30):min(len(text), at+30)])
		}
	}
	// The body of a function in PL/pgSQL is resolved only as it runs, so this covers only those in SQL.
	rows, _ := conn.Query(t.Context(), `
		SELECT p.oid::regprocedure::text FROM pg_proc p JOIN pg_language l ON l.oid = prolang WHERE pronamespace = 'tidemark'::regnamespace AND lanname = 'sql'`)
	functions, err := pgx.CollectRows(rows, pgx.RowTo[string])
	pgtest.Must(t, err)
	for _, function := range functions {
		if _, err := conn.Exec(t.Context(), `SELECT fmgr_sql_validator($1::text::regprocedure)`, function); err != nil {
			t.Errorf("%s: %v", function, err)
		}
	}
}
