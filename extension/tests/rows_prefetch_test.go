package extension_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestRowsAreLookedUpAheadOnlyWhileTheyComeFromDisk(t *testing.T) {
	t.Parallel()
	const changed, apart = 2048, 100
	s := rowsStart(t, "standby", "autovacuum = off")
	s.define(`CREATE TABLE t (id int PRIMARY KEY, n int) WITH (fillfactor = 10)`)
	s.run(`INSERT INTO t SELECT i, 0 FROM generate_series(0, $1::int) i ORDER BY hashint4(i)`, changed*apart)
	path := filepath.Join(s.Dir, rowsValue[string](s.rowsConn, `SELECT pg_relation_filepath('t')`))
	s.run(`CHECKPOINT`)
	s.Crash()
	file, err := os.Open(path)
	pgtest.Must(t, err)
	defer file.Close()
	pgtest.Must(t, file.Sync())
	pgtest.Must(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	s.Boot()

	// It gives how often the index was searched, and how many bytes came from disk.
	update := func(n int) (searches, read int) {
		s.rowsConn = s.internal()
		var pairs []change.Pair
		for i := range changed {
			pairs = append(pairs, change.Pair{Old: rowsImage(i*apart, n-1), New: rowsImage(i*apart, n)})
		}
		s.run(`BEGIN`)
		began := time.Now()
		s.apply(int64(10*n), "t", pairs...)
		t.Logf("%d rows took %v", changed, time.Since(began))
		searches = rowsValue[int](s.rowsConn, `SELECT pg_stat_get_xact_numscans('t_pkey'::regclass)`)
		read = rowsValue[int](s.rowsConn, `SELECT coalesce(substring(pg_read_file('/proc/self/io', 0, 999, true) FROM 'read_bytes: (\d+)')::bigint, 0)`)
		s.run(`COMMIT`)
		s.expect("true", `SELECT count(*) = $1 FROM t WHERE n = $2`, changed, n)
		return searches, read
	}
	// The files may be in memory, and the kernel may drop pages at any time.
	for n := 1; n <= 2; n++ {
		searches, read := update(n)
		if ahead := searches > changed; ahead && read == 0 || !ahead && read > changed*4096 {
			t.Errorf("%d rows took %d searches, with %d bytes from disk", changed, searches, read)
		}
	}
}
