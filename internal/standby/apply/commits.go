package apply

import (
	"context"
	"encoding/binary"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// History is folded, so it cannot give the rows at an instant inside a batch. For that, a batch also stores its commits as they came, in
// tidemark.commits, and the archive and the feed read them there. They are rows like those of history, so a replica has them, settling undoes
// them, and a batch that is applied again from any spool makes them again.

const (
	pageBytes = 256 << 10
	// While another node is copied, one batch can grow to hours of commits. So they are linked up to a cut once there are linkEvery of
	// them, and a sample, if only an empty one, tells a reader that it may do the same.
	linkEvery = 4096
)

// page is a row of tidemark.commits, of about pageBytes. A batch's pages are read one after another, in the order of their numbers.
type page struct {
	number  int32
	records []byte
}

type pages []page

// queue adds the statements that store the pages.
func (pages pages) queue(statements *pgx.Batch, u fleet.Timestamp) {
	for _, p := range pages {
		statements.Queue(`INSERT INTO tidemark.commits VALUES ($1, $2, $3)`, int64(u), p.number, p.records)
	}
}

// deal moves the pages into n lists.
func (all pages) deal(n int) []pages {
	hands := make([]pages, n)
	for i, p := range all {
		hands[i%n] = append(hands[i%n], p)
	}
	clear(all)
	return hands
}

// store sends one page at a time, and lets go of it, so that a chunk's commits add little to its memory.
func (pages pages) store(ctx context.Context, conn *pgx.Conn, term history.Term, u fleet.Timestamp) error {
	for i := range pages {
		statements := term.Statements()
		pages[i:i+1].queue(statements, u)
		if err := conn.SendBatch(ctx, statements).Close(); err != nil {
			return err
		}
		pages[i].records = nil
	}
	return nil
}

// commitLog hashes the commits of a batch, or the one of a guess, and cuts their records into pages.
type commitLog struct {
	checksum.Commits
	keeps    bool // else it only hashes, since a repair has made them incomplete
	chain    checksum.ChainEnd
	unlinked int // commits
	current  change.Commit
	filling  []byte
	full     pages
	count    int32 // of the pages that have got a number
	samples  []byte
}

// begin may be repeated, as each message of a commit repeats its B.
func (l *commitLog) begin(commit change.Commit) {
	if commit == l.current {
		return
	}
	l.current = commit
	l.unlinked++
	l.Begin(commit.Timestamp)
	if l.keeps {
		l.filling = change.Kept{Kind: change.KindBegin, At: commit.Timestamp, Home: commit.Home}.AppendTo(append(l.filling, l.samples...))
		l.samples = l.samples[:0]
	}
}

// add takes records of the commit that was begun last.
func (l *commitLog) add(records []byte) {
	l.Open.Add(records)
	if !l.keeps {
		return
	}
	if len(l.filling)+len(records) > pageBytes {
		l.endPage()
		l.filling = make([]byte, 0, max(pageBytes, len(records))+16)
	}
	l.filling = append(l.filling, records...)
}

// addSchemaChange leaves the secrets out, since auditors read the commits.
func (l *commitLog) addSchemaChange(text []byte) error {
	open, err := history.WithoutSecrets(text)
	l.add(change.Kept{Kind: change.KindSchema, Text: open}.AppendTo(nil))
	return err
}

// startLong takes a long row up to its delta, and gives the number of the page for that. The caller hashes the delta as it arrives.
func (l *commitLog) startLong(row *change.LongRow) (number int32) {
	l.add(binary.BigEndian.AppendUint64([]byte{byte(change.KindRow)}, uint64(row.Table)))
	l.Open.Add(row.Delta.Head)
	l.endPage()
	l.count++
	return l.count
}

// addSample takes a sample of sequences that came after a cut. Samples are in no chain, and wait for the end of a commit.
func (l *commitLog) addSample(sample *wire.Cut, after fleet.Timestamp) {
	links := l.unlinked >= linkEvery
	if links {
		l.Link(after, &l.chain)
		l.unlinked = 0
	}
	if l.keeps && (links || len(sample.Sequences)+len(sample.FormerPositions) > 0) {
		text, _ := proto.Marshal(sample) // it has no field that can fail to encode
		l.samples = change.Kept{Kind: change.KindSample, At: after, Text: text}.AppendTo(l.samples)
	}
}

func (l *commitLog) endPage() {
	if len(l.filling) > 0 {
		l.count++
		l.full, l.filling = append(l.full, page{l.count, l.filling}), nil
	}
}

// deal gives out the pages that are full, to n tasks.
func (l *commitLog) deal(n int) []pages {
	hands := l.full.deal(n)
	l.full = nil
	return hands
}

// rest gives all that has yet to be stored.
func (l *commitLog) rest() pages {
	l.filling = append(l.filling, l.samples...)
	l.endPage()
	return l.deal(1)[0]
}
