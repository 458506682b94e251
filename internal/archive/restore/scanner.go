package restore

import (
	"cmp"
	"context"
	"maps"
	"sync"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

// scanPages is 8 MiB of a table.
const scanPages = 1024

// extent is where a table's rows are.
type extent struct {
	Table       change.TableID
	File, Pages int64
}

const selectExtents = `
	SELECT id, relfilenode::bigint, pg_relation_size(relid) / current_setting('block_size')::int
	FROM tidemark.tables t JOIN pg_class c ON c.oid = t.relid WHERE kind = 'table'`

// scan is what has been hashed of one extent.
type scan struct {
	extent
	sum   *checksum.Table
	bytes int64
	err   error
}

// span is some pages of a scan.
type span struct {
	*scan
	first, pages int64
}

// scanned is stored rows on their way to be hashed.
type scanned struct {
	*scan
	delta change.Delta
}

// scanner hashes stored rows apart from the connections, so that the server never waits for that. It keeps nothing in the
// target, so a restore that is resumed scans every table again.
type scanner struct {
	contents history.Contents
	unhashed chan scanned
	spent    chan []byte
	hashers  sync.WaitGroup

	mu    sync.Mutex
	scans map[change.TableID]*scan
}

// startScanner must be followed by stop.
func startScanner(contents history.Contents, jobs int) *scanner {
	s := &scanner{
		contents: contents, unhashed: make(chan scanned, 2*jobs), spent: make(chan []byte, (loadsAhead+2)*jobs), scans: map[change.TableID]*scan{},
	}
	for range max(2*jobs, min(supervise.Threads, 4*jobs)) { // a row takes several times as long to hash as to read
		s.hashers.Go(func() {
			for rows := range s.unhashed {
				sum := s.contents.BlankSum(rows.Table)
				s.add(rows.scan, sum, int64(len(rows.delta)), sum.Apply(rows.delta))
				recycle(s.spent, rows.delta)
			}
		})
	}
	return s
}

// stop waits for all that has been read to be hashed.
func (s *scanner) stop() {
	if s.unhashed != nil {
		close(s.unhashed)
		s.hashers.Wait()
		s.unhashed = nil
	}
}

// begin gives the spans that must be read for an extent. There are none if it has been scanned as it is now.
func (s *scanner) begin(e extent) (spans []span) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if earlier := s.scans[e.Table]; earlier != nil && earlier.extent == e {
		return nil
	}
	s.scans[e.Table] = &scan{extent: e, sum: s.contents.BlankSum(e.Table)}
	for first := int64(0); first < e.Pages; first += scanPages {
		spans = append(spans, span{s.scans[e.Table], first, min(scanPages, e.Pages-first)})
	}
	return spans
}

// keepOnly forgets the scans of other tables.
func (s *scanner) keepOnly(keep func(change.TableID) bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.scans, func(id change.TableID, _ *scan) bool { return !keep(id) })
}

func (s *scanner) add(to *scan, sum *checksum.Table, bytes int64, malformed error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	to.sum.Add(sum)
	to.bytes, to.err = to.bytes+bytes, cmp.Or(malformed, to.err)
}

// read hands a span's rows to the hashers. One row can be larger than an agent's memory, so a long delta is hashed here, as it arrives.
func (s *scanner) read(ctx context.Context, conn *pgx.Conn, p span) error {
	var size int64
	rows, _ := conn.Query(ctx, `SELECT octet_length(d), tidemark.pieces(d) FROM (SELECT tidemark.page_images($1, $2, $3) d) deltas`,
		int64(p.Table), p.first, p.pages)
	return database.EachDelta(rows, []any{&size}, func(delta change.Flow) error {
		if delta.Rest == nil {
			return send(ctx, s.unhashed, scanned{p.scan, append(reuse(s.spent, loadBytes), delta.Head...)})
		}
		sum := s.contents.BlankSum(p.Table)
		err := sum.ApplyFlow(delta)
		s.add(p.scan, sum, size, err)
		return err
	})
}

// scanChores scans each table as soon as it is full. Nothing can change its rows afterwards: the fence keeps all others out,
// the statements that are left write no rows, and the extension refuses a write by any function that they call. If a table
// has another extent at the end even so, the last stage scans it again.
func (n *node) scanChores(s *scanner, tasks *agenda) (chores []chore) {
	for id := range n.wanted {
		if n.Contents.Tables[id].Rows == 0 {
			continue
		}
		chores = append(chores, chore{table: id, do: func(ctx context.Context, conn *pgx.Conn) error {
			rows, _ := conn.Query(ctx, selectExtents+` AND id = $1`, int64(id))
			e, err := pgx.CollectExactlyOneRow(rows, pgx.RowToStructByPos[extent])
			if err != nil {
				return err
			}
			for _, p := range s.begin(e) {
				tasks.share(chore{table: id, do: func(ctx context.Context, conn *pgx.Conn) error { return s.read(ctx, conn, p) }})
			}
			return nil
		}})
	}
	return chores
}
