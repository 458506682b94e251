package commits

import (
	"context"
	"errors"
	"io"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
)

const (
	// silence is how long a server may send nothing before the other sources are asked.
	silence = 5 * time.Second
	// A server that has failed is left alone for restFactor times as long as that took, within these bounds. So one that is out of reach
	// hardly slows the reading of the archive.
	restFactor        = 4
	minRest, maxRest  = 200 * time.Millisecond, 20 * time.Second
	refusedLoginsRest = time.Minute
)

// tables is the history in the leader of a node that is the standby, or once was.
type tables struct {
	node config.Node
	// optional says that there is an archive, which is all that an auditor has.
	optional bool

	conn    *pgx.Conn
	failure error // it stands until restsTo
	restsTo time.Time
}

func (t *tables) close() {
	if t.conn != nil {
		database.Close(t.conn)
		t.conn = nil
	}
}

func (t *tables) rest(failure error, d time.Duration) error {
	t.close()
	t.failure, t.restsTo = failure, time.Now().Add(d)
	return failure
}

func (t *tables) fail(err error, began time.Time) error {
	const invalidAuthorization = "28"
	switch refused := strings.HasPrefix(database.ServerError(err).Code, invalidAuthorization); {
	case refused && t.optional:
		return t.rest(lack("this login is refused"), refusedLoginsRest)
	case refused:
		return problem.New(problem.Forbidden, "cannot read the commits of node %q: %w", t.node.Name, err).
			WithHint("With no archive, the feed needs the password of the superuser in conninfo.")
	}
	return t.rest(errors.New(err.Error()), min(max(restFactor*time.Since(began), minRest), maxRest)) // not final: the archive may have them
}

// batches gives the newest at or below a timestamp, and those that follow, up to the first at or above through. A copy's batches are
// true cuts by timestamp only once it is ready.
func (t *tables) batches(ctx context.Context, above, through fleet.Timestamp) (batches []batch, err error) {
	began := time.Now()
	if began.Before(t.restsTo) {
		return nil, t.failure
	}
	ctx, cancel := context.WithTimeout(ctx, silence)
	defer cancel()
	if t.conn == nil {
		if t.conn, _, err = database.ConnectLeader(ctx, t.node, "feed"); err == nil {
			// A plan that was made while the tables were small would read them whole each time.
			_, err = t.conn.Exec(ctx, `SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off`)
		}
		if err != nil {
			return nil, t.fail(err, began)
		}
	}
	rows, _ := t.conn.Query(ctx, `
		SELECT u, link, has_commits AND NOT opens FROM tidemark.batches,
			(SELECT greatest(1, (SELECT max(u) FROM tidemark.batches WHERE u <= $1), (SELECT ready_at FROM tidemark.copy)) AS low) bound
		WHERE u >= low AND u <= coalesce((SELECT min(u) FROM tidemark.batches WHERE u >= greatest($2, low)), $2) ORDER BY u`, int64(above), int64(through))
	if batches, err = pgx.CollectRows(rows, func(row pgx.CollectableRow) (b batch, err error) {
		var link []byte
		err = row.Scan(&b.u, &link, &b.whole)
		b.link = fleet.DigestFrom(link)
		return b, err
	}); err != nil {
		return nil, t.fail(err, began)
	}
	return batches, nil
}

func (t *tables) open(ctx context.Context, at fleet.Marker) (opening, error) {
	batches, err := t.batches(ctx, at.U, at.U)
	if err != nil {
		return opening{}, err
	}
	first, _, err := stretch(batches, at.U, at.U)
	if err != nil {
		return opening{}, err
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, 6*silence) // it may be megabytes
	defer cancel()
	contents, err := history.ContentsAtPoint(ctx, t.conn, batches[first].u)
	if err != nil {
		return opening{}, t.fail(err, began)
	}
	return opening{batches[first].u, batches[first].link, contents}, nil
}

func (t *tables) read(ctx context.Context, above fleet.Timestamp, _ uint64, through fleet.Timestamp) (*pages, error) {
	batches, err := t.batches(ctx, above, through)
	if err != nil {
		return nil, err
	}
	_, last, err := stretch(batches, above, through)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	ctx, cancel := context.WithCancel(ctx)
	watchdog := time.AfterFunc(silence, cancel)
	kept := history.ReadCommits(ctx, t.conn, above, batches[last].u)
	var failure error
	return &pages{
		reach: batches[last].u,
		next: func() (fleet.Timestamp, []byte, error) {
			watchdog.Reset(silence)
			defer watchdog.Stop()
			u, page, err := kept.Next()
			if err != nil && err != io.EOF {
				failure = err
			}
			return u, page, err
		},
		close: func() {
			cancel()
			if kept.Close(); failure != nil || t.conn.IsClosed() {
				_ = t.fail(errors.Join(failure, io.ErrUnexpectedEOF), began)
			}
		},
	}, nil
}
