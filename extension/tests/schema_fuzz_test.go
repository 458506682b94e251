package extension_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// Whatever the bytes, the server may raise an error and must live.
func FuzzApplySchemaChange(f *testing.F) {
	const environment = `"role":"app","time":"1","settings":{"search_path":"s"}`
	for _, seed := range []string{
		``, `[]`, `7`, `{}`, "{\"sql\":\"\xff\"}", `{"sql":1}`, `{"sql":"","role":"app","time":"1","settings":["x",{}]}`,
		`{"sql":"CREATE TABLE t (i int UNIQUE)",` + environment + `,"names":[["index on s.t (i)","k"]],"dropped":["1"],` +
			`"defined":[{"id":"5","kind":"table","schema":"s","name":"t","columns":[{"id":1,"name":"i","type":"integer"}]}]}`,
		`{"sql":"SELECT 1",` + environment + `}`, `{"sql":"COMMIT",` + environment + `}`, `{"sql":";",` + environment + `}`,
		`{"sql":"CREATE TABLE t ()",` + environment + `,"bound":"DEFAULT; SELECT 1","then":[3],"index_order":{},"names":[[]]}`,
		`{"sql":"CREATE TABLE t ()",` + environment + `,"bound":"DEFAULT"}`,
		`{"sql":"CREATE TABLE t ()",` + environment + `,"defined":[[]],"dropped_constraints":"0"}`,
	} {
		f.Add([]byte(seed))
	}
	server := pgtest.Start(f)
	server.Exec("CREATE ROLE app; CREATE SCHEMA s AUTHORIZATION app")
	server.Exec("SELECT tidemark.enrol('test', 'west', 'n0', 'standby', 1, 'shard_*', '{}')")
	conn := server.Connect(pgserver.Superuser)
	_, err := conn.Exec(f.Context(), "SET tidemark.internal = on; SELECT tidemark.take_term()")
	pgtest.Must(f, err)
	f.Fuzz(func(t *testing.T, change []byte) {
		_, err := conn.Exec(t.Context(), "BEGIN")
		pgtest.Must(t, err)
		_, _ = conn.Exec(t.Context(), "SELECT tidemark.apply_schema_change(apply_term, 1, 0, $1) FROM tidemark.node", change)
		_, err = conn.Exec(t.Context(), "ROLLBACK")
		pgtest.Must(t, err)
	})
}
