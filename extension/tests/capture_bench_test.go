package extension_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// captureCPU gives the microseconds for which a connection's backend has run.
func captureCPU(c rowsConn) float64 {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", c.PgConn().PID()))
	pgtest.Must(c.t, err)
	var nanoseconds float64
	_, err = fmt.Sscan(string(stat), &nanoseconds)
	pgtest.Must(c.t, err)
	return nanoseconds / 1000
}

// BenchmarkCapture updates one bigint in every row of a table: with a statement for each row, and then with one for all.
// "stock" is the same table in an excluded schema, whose changes the decoder reads but does not encode.
func BenchmarkCapture(b *testing.B) {
	const rows = 10000
	for _, shape := range []struct {
		name  string
		bytes int
	}{{"100B", 64}, {"1KB", 1000}, {"8KB-in-TOAST", 8192}} {
		for _, way := range []string{"stock", "full", "capture"} {
			b.Run(shape.name+"/"+way, func(b *testing.B) {
				table, setting := "t", way
				if way == "stock" {
					table, setting = "excluded.t", "full"
				}
				s := rowsStart(b, "primary", "tidemark.old_rows = "+setting, "full_page_writes = off", "autovacuum = off", "shared_buffers = 512MB", "max_wal_size = 2GB")
				s.define(captureNoise + fmt.Sprintf(`CREATE SCHEMA excluded; CREATE TABLE %s (id bigint PRIMARY KEY, n bigint, body text) WITH (fillfactor = 40);
					INSERT INTO %[1]s SELECT i, 0, noise(1, %d) FROM generate_series(1, %d) i`, table, shape.bytes, rows))
				s.run(`SELECT pg_create_logical_replication_slot('slot', 'tidemark')`)
				app, all := s.as("postgres"), fmt.Sprintf(`UPDATE %s SET n = n + 1`, table)
				totals := map[string]float64{}
				measure := func(unit string, c rowsConn, sql string) {
					before := captureCPU(c)
					c.run(sql)
					totals[unit] += captureCPU(c) - before
				}
				skip := func() {
					s.run(`VACUUM ` + table)
					for range 2 { // the place where decoding starts follows a step behind
						s.run(`CHECKPOINT`)
						s.run(`SELECT pg_replication_slot_advance('slot', pg_current_wal_flush_lsn())`)
					}
				}
				for b.Loop() {
					skip()
					start := rowsValue[float64](app, `SELECT pg_current_wal_insert_lsn() - '0/0'`)
					measure("µs/update", app, fmt.Sprintf(`DO $$ BEGIN FOR i IN 1..%d LOOP %s WHERE id = i; END LOOP; END $$`, rows, all))
					totals["WAL-B/update"] += rowsValue[float64](app, `SELECT pg_current_wal_insert_lsn() - '0/0'`) - start
					measure("µs/decoded", s.rowsConn, `SELECT count(*) FROM pg_logical_slot_get_binary_changes('slot', NULL, NULL)`)
					skip()
					measure("µs/row-of-bulk", app, all)
				}
				b.ReportMetric(0, "ns/op")
				for unit, total := range totals {
					b.ReportMetric(total/rows/float64(b.N), unit)
				}
			})
		}
	}
}
