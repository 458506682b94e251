package extension_test

import (
	"fmt"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// BenchmarkReadingThePast times queries of the present, and of sync points with ever more changes since. Give it -benchtime 3x.
func BenchmarkReadingThePast(b *testing.B) {
	for _, rows := range []int{100_000, 1_000_000} {
		s := rowsStart(b, "standby", "shared_buffers = 512MB", "max_parallel_workers_per_gather = 0", "jit = off")
		s.define(fmt.Sprintf(`CREATE TABLE accounts (id int PRIMARY KEY, balance int, note text);
			INSERT INTO accounts SELECT i, 0, repeat('n', 60) FROM generate_series(1, %d) i; ANALYZE`, rows))
		note := strings.Repeat("n", 60)
		update := func(u int64, first, count int) {
			for ; count > 0; first, count = first+3*min(count, 10_000), count-10_000 {
				var pairs []change.Pair
				for i := range min(count, 10_000) {
					pairs = append(pairs, change.Pair{Old: rowsImage(first+3*i, 0, note), New: rowsImage(first+3*i, 1, note)})
				}
				s.apply(u, "accounts", pairs...)
			}
			s.publish(u)
		}
		s.publish(10)
		update(20, 1, rows*3/10)
		update(30, 2, 200)
		for _, point := range []struct{ name, table string }{
			{"plain", "accounts"}, {"0", "tidemark.at(NULL::accounts, 31)"}, {"200", "tidemark.at(NULL::accounts, 21)"}, {"30%", "tidemark.at(NULL::accounts, 11)"},
		} {
			for _, query := range []struct{ name, sql string }{
				{"key", `SELECT * FROM @ WHERE id = 5`},
				{"limit", `SELECT * FROM @ ORDER BY id DESC LIMIT 10`},
				{"join", `SELECT * FROM generate_series(1, 20) i JOIN @ ON id = i * 1000`},
				{"sum", `SELECT sum(balance) FROM @`},
			} {
				b.Run(fmt.Sprint(rows, "/", point.name, "/", query.name), func(b *testing.B) {
					reader, sql := s.as(pgserver.Superuser), strings.Replace(query.sql, "@", point.table, 1)
					reader.run(strings.Replace(`SELECT FROM @ WHERE id = 0 LIMIT 0`, "@", point.table, 1))
					for b.Loop() {
						reader.run(sql)
					}
					status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", reader.PgConn().PID()))
					pgtest.Must(b, err)
					kB := func(field string) float64 {
						n, _ := strconv.ParseFloat(string(regexp.MustCompile(field + `:\s*(\d+)`).FindSubmatch(status)[1]), 64)
						return n
					}
					b.ReportMetric((kB("VmHWM")-kB("RssShmem")-kB("RssFile"))/1024, "peak-MB")
				})
			}
		}
	}
}
