package history

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// Batch is the seal on everything up to U: all of it is applied, and its checksums matched the primary's.
type Batch struct {
	fleet.Position
	Digest  fleet.Digest
	Full    bool // whether Summary stands alone, or only amends the batch before
	Summary []byte
	// Link ends the chain of the node's commits through U. HasCommits says that tidemark.commits has all that the batch did.
	Link       fleet.Digest
	HasCommits bool
	// IDs is checksum.TableIDs from format 4 on. It is stored only as part of ChainPart, and is not read back.
	IDs fleet.Digest
	// A copy starts the node's chain anew, and a salvage that passes that time cannot know it. So a batch that is sealed again has
	// LinkInDoubt, unless its link has been found in the marker. If such a link does not fit, that is no sign of forgery.
	LinkInDoubt bool
	// Repaired says that a repair has changed the checksums in this batch. It is not stored.
	Repaired bool
}

// Queue adds the statement that stores the batch.
func (b Batch) Queue(statements *pgx.Batch) {
	columns := `u, resume_lsn, mark, mark_lsn, digest, is_full, summary, link, has_commits, link_in_doubt`
	values := `$1, pg_lsn($2::bigint), $3, pg_lsn($4::bigint), $5, $6, $7, $8, $9, $10`
	args := []any{int64(b.U), int64(b.Resume), int64(b.Anchor.Resolved), int64(b.Anchor.LSN), b.Digest[:], b.Full, b.Summary, b.Link[:], b.HasCommits, b.LinkInDoubt}
	if part := b.ChainPart(); part != b.Link {
		columns, values, args = columns+`, chain_part`, values+`, $11`, append(args, part[:])
	}
	statements.Queue(`INSERT INTO tidemark.batches (`+columns+`) VALUES (`+values+`)`, args...)
}

// ChainPart is the node's part of the commits of a marker at this batch.
func (b Batch) ChainPart() fleet.Digest { return checksum.ChainPart(b.Link, b.IDs) }

// ChainParts gives those of the newest batches that differ from their links, by U.
func ChainParts(ctx context.Context, q database.Querier, limit int) (map[fleet.Timestamp]fleet.Digest, error) {
	parts := map[fleet.Timestamp]fleet.Digest{}
	var u fleet.Timestamp
	var part []byte
	rows, _ := q.Query(ctx, `SELECT * FROM (SELECT u, chain_part FROM tidemark.batches ORDER BY u DESC LIMIT $1) b WHERE chain_part IS NOT NULL`, limit)
	_, err := pgx.ForEachRow(rows, []any{&u, &part}, func() error {
		parts[u] = fleet.DigestFrom(part)
		return nil
	})
	return parts, err
}

// readBatches gives the batches that a tail of SQL selects.
func readBatches(ctx context.Context, q database.Querier, tail string, args ...any) ([]Batch, error) {
	rows, _ := q.Query(ctx, `
		SELECT u, (resume_lsn - '0/0')::bigint, mark, (mark_lsn - '0/0')::bigint, digest, is_full, summary, link, has_commits, link_in_doubt
		FROM tidemark.batches `+tail, args...)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (b Batch, err error) {
		var digest, link []byte
		err = row.Scan(&b.U, &b.Resume, &b.Anchor.Resolved, &b.Anchor.LSN, &digest, &b.Full, &b.Summary, &link, &b.HasCommits, &b.LinkInDoubt)
		b.Digest, b.Link = fleet.DigestFrom(digest), fleet.DigestFrom(link)
		return b, err
	})
}

// Newest finds the newest batch at or below u.
func Newest(ctx context.Context, q database.Querier, u fleet.Timestamp) (b Batch, found bool, err error) {
	batches, err := readBatches(ctx, q, `WHERE u <= $1 ORDER BY u DESC LIMIT 1`, int64(u))
	if len(batches) == 0 {
		return Batch{}, false, err
	}
	return batches[0], true, err
}

// Before gives up to limit batches below one U and at or above another, newest first.
func Before(ctx context.Context, q database.Querier, below, floor fleet.Timestamp, limit int) ([]Batch, error) {
	return readBatches(ctx, q, `WHERE u < $1 AND u >= $2 ORDER BY u DESC LIMIT $3`, int64(below), int64(floor), limit)
}

// ContentsAtPoint is ContentsAt for the U of a sync point. A new copy may have a batch there that was no part of it.
func ContentsAtPoint(ctx context.Context, q database.Querier, u fleet.Timestamp) (Contents, error) {
	contents, err := ContentsAt(ctx, q, u)
	var early bool
	if err == nil {
		err = q.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.copy WHERE ready_at > $1)`, int64(u)).Scan(&early)
	}
	if early {
		return Contents{}, problem.New(problem.NoSuchPoint, "cannot read at U = %v: the node has been copied again since", u).
			WithHint(`"tidemark restore" reaches older sync points.`)
	}
	return contents, err
}

// ContentsAt gives what the node held at the sealed batch u, checked against that batch's digest.
func ContentsAt(ctx context.Context, q database.Querier, u fleet.Timestamp) (Contents, error) {
	batches, err := readBatches(ctx, q, `
		WHERE u BETWEEN (SELECT u FROM tidemark.batches WHERE u <= $1 AND is_full ORDER BY u DESC LIMIT 1) AND $1
		ORDER BY u`, int64(u))
	if err != nil {
		return Contents{}, err
	}
	if len(batches) == 0 || batches[len(batches)-1].U != u {
		return Contents{}, problem.New(problem.NoSuchPoint, "cannot find U = %v in this node's history", u).
			WithHint(`It may be past retention.history. "tidemark restore" reaches older sync points.`)
	}
	contents := NewContents()
	for _, b := range batches {
		if err := contents.Advance(b); err != nil {
			return Contents{}, err
		}
	}
	if contents.Digest() != batches[len(batches)-1].Digest {
		return Contents{}, problem.New(problem.Corrupt, "cannot trust batch %v: its summaries do not add up to its digest", u).WithHint(copyAgain)
	}
	return contents, nil
}
