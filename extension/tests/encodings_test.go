package extension_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// startInEncoding gives a primary whose replicated database is "books". The database "other" has that encoding too.
func startInEncoding(t *testing.T, encoding string) *rowsServer {
	t.Parallel()
	s := pgtest.Start(t, "tidemark.database = 'books'")
	for _, name := range []string{"books", "other"} {
		s.Exec("CREATE DATABASE " + name + " ENCODING " + encoding + " LOCALE 'C' TEMPLATE template0")
	}
	server := &rowsServer{Server: s, rowsConn: rowsConnect(t, s.Conninfo("postgres")+" dbname=books options='-c tidemark.internal=on'")}
	server.run(`CREATE EXTENSION tidemark; SELECT tidemark.enrol('test', 'east', 'n0', 'primary', 1, 'shard_*', '{}')`)
	return server
}

// EUC_JP has two codes for the numero sign, and UTF-8 has one.
func TestACharacterWithTwoCodesKeepsItsCode(t *testing.T) {
	s := startInEncoding(t, "EUC_JP")
	s.define(`CREATE TABLE t (a text PRIMARY KEY)`)
	s.run(`SELECT pg_create_logical_replication_slot('slot', 'tidemark')`)
	s.run(`INSERT INTO t VALUES (convert_from('\x8fa2f1', 'EUC_JP')), (convert_from('\xade2', 'EUC_JP'))`)
	records := s.expectRecords("B (>1=\xff\x8f\xa2\xf1) (>1=№)")
	s.run(`DELETE FROM t`)
	s.term = rowsValue[int64](s.rowsConn, `SELECT tidemark.take_term()`)
	s.apply(1, "t", records[1].Row, records[2].Row)
	s.expect(`\x8fa2f1 \xade2`, `SELECT convert_to(a, 'EUC_JP') FROM t ORDER BY 1`)
}

func TestSchemaTextThatUTF8CannotCarryIsRefused(t *testing.T) {
	for encoding, text := range map[string]string{"SQL_ASCII": "J\xfcrgen", "EUC_JP": "\x8f\xa2\xf1", "WIN1252": "\x81"} {
		t.Run(encoding, func(t *testing.T) {
			s := startInEncoding(t, encoding)
			w := &schemaTwins{t: t}
			comment := "COMMENT ON ROLE postgres IS '" + text + "'"
			for _, name := range []string{"books", "other"} {
				w.refuses(connectTo(t, s.Conninfo("postgres")+" client_encoding="+encoding+" dbname="+name), comment)
			}

			w.refuses(connectTo(t, s.Conninfo("postgres")+" dbname=books client_encoding="+encoding), "CREATE TEMP TABLE own (); COMMENT ON TABLE own IS '"+text+"'")

			conn := connectTo(t, s.Conninfo("postgres")+" client_encoding=UTF8 dbname=books")
			obstacles := func(want int) {
				t.Helper()
				if found, err := database.Obstacles(t.Context(), conn, nil); err != nil || len(found) != want {
					t.Fatalf("init would find %v (%v)", found, err)
				}
			}
			w.exec(conn, "CREATE TABLE t (a text DEFAULT '§')")
			obstacles(0)
			w.exec(connectTo(t, s.Conninfo("postgres")+" client_encoding="+encoding+" dbname=books options='-c tidemark.internal=on'"),
				"ALTER TABLE t ALTER a SET DEFAULT '"+text+"'")
			obstacles(1)
		})
	}
}
