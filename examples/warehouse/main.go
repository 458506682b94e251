// Command warehouse keeps tables of a plain PostgreSQL database equal to a fleet's, exactly once.
//
//	warehouse -config tidemark.yaml -into "host=warehouse dbname=reports" -after-point 81200 accounts ledger
//
// Each table of the warehouse takes the rows of all shards. It has the columns node and shard, the source's primary key, and any of its
// other columns. Load it with the rows of a sync point, and name that point the first time. docs/change-feed.md shows how.
//
// The changes of a sync point and its number are stored in one transaction. So readers only ever see sync points, and the program can be
// killed at any moment.
package main

import (
	"context"
	_ "embed"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/feed"
)

//go:embed setup.sql
var setup string

const (
	journalPoints = 24 * 3600 * 50 // how far a failover may go back: about a day
	idlePoints    = 50             // of the sync points that change nothing, one in so many is stored
	batchSize     = 1000
)

func main() {
	o := feed.Options{Follow: true, Log: slog.Default()}
	flag.StringVar(&o.Config, "config", "/etc/tidemark/tidemark.yaml", "Tidemark's configuration")
	flag.Uint64Var(&o.AfterPoint, "after-point", 0, "the sync point whose rows the tables have; only the first run needs it")
	flag.Uint64Var(&o.ToPoint, "to-point", 0, "end at this sync point")
	into := flag.String("into", "", "the warehouse's connection string")
	flag.Parse()
	if o.Tables = flag.Args(); *into == "" || len(o.Tables) == 0 {
		fmt.Fprintln(os.Stderr, "usage: warehouse -into CONNINFO [-after-point N] TABLE...")
		os.Exit(2)
	}
	if err := run(context.Background(), *into, o); err != nil {
		fmt.Fprint(os.Stderr, feed.Explain(err))
		os.Exit(1)
	}
}

func run(ctx context.Context, conninfo string, o feed.Options) error {
	conn, err := pgx.Connect(ctx, conninfo)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	w := &warehouse{conn: conn, tables: map[string]target{}}
	if err := w.open(ctx, o); err != nil {
		return err
	}
	o.AfterPoint = w.stored
	for event, err := range feed.Read(ctx, o) {
		switch e := event.(type) {
		case *feed.Commit:
			err = w.apply(ctx, e)
		case feed.Undo:
			for _, t := range w.tables {
				w.queue(`SELECT feed.undo($1::text::regclass, $2)`, t.name, e.BackTo)
			}
		case feed.Point:
			if w.begun || e.Number >= w.stored+idlePoints || e.Number == o.ToPoint {
				err = w.commit(ctx, e.Number)
			}
			w.seen = e.Number
		}
		if err != nil {
			return err // the open transaction is rolled back
		}
	}
	return nil
}

type warehouse struct {
	conn         *pgx.Conn
	tables       map[string]target
	stored, seen uint64 // sync points
	batch        pgx.Batch
	begun        bool
}

func (w *warehouse) open(ctx context.Context, o feed.Options) error {
	// The journal has rows as text, which must not depend on who starts the program.
	if _, err := w.conn.Exec(ctx, `SET TimeZone = UTC; SET DateStyle = 'ISO, MDY'; SET IntervalStyle = postgres;`+setup); err != nil {
		return err
	}
	for _, name := range o.Tables {
		t := target{name: pgx.Identifier{name}.Sanitize()}
		if err := w.conn.QueryRow(ctx, `SELECT array_agg(attname::text) FROM pg_attribute WHERE attrelid = $1::text::regclass AND attnum > 0 AND NOT attisdropped`,
			t.name).Scan(&t.columns); err != nil {
			return err
		}
		if _, err := w.conn.Exec(ctx, `CREATE OR REPLACE TRIGGER journal AFTER INSERT OR UPDATE OR DELETE ON `+t.name+` FOR EACH ROW EXECUTE FUNCTION feed.note()`); err != nil {
			return err
		}
		w.tables[name] = t
	}
	if _, err := w.conn.Exec(ctx, `INSERT INTO feed.position SELECT true, $1::bigint, $1 WHERE $1 > 0 ON CONFLICT DO NOTHING`, o.AfterPoint); err != nil {
		return err
	}
	err := w.conn.QueryRow(ctx, `SELECT point FROM feed.position`).Scan(&w.stored)
	if w.seen = w.stored; errors.Is(err, pgx.ErrNoRows) {
		return errors.New("the first run needs -after-point")
	}
	return err
}

// queue adds a statement to the transaction of the next sync point.
func (w *warehouse) queue(sql string, args ...any) *pgx.QueuedQuery {
	if !w.begun {
		w.begun = true
		w.batch.Queue(`BEGIN`)
		w.batch.Queue(`SELECT set_config('feed.point', $1, true) FROM feed.position WHERE point = $2 FOR UPDATE`, fmt.Sprint(w.seen), w.stored).
			Exec(wantOneRow("the position, which another copy of this program has moved"))
	}
	return w.batch.Queue(sql, args...)
}

func (w *warehouse) send(ctx context.Context) error {
	defer func() { w.batch = pgx.Batch{} }()
	return w.conn.SendBatch(ctx, &w.batch).Close()
}

func (w *warehouse) commit(ctx context.Context, point uint64) error {
	w.queue(`UPDATE feed.position SET point = $1, oldest = greatest(oldest, $1::bigint - $2)`, point, journalPoints)
	w.queue(`DELETE FROM feed.journal WHERE after_point < (SELECT oldest FROM feed.position)`)
	if err := w.send(ctx); err != nil { // it checks the counts of rows, so it comes before the commit
		return err
	}
	w.stored, w.begun = point, false
	_, err := w.conn.Exec(ctx, `COMMIT`)
	return err
}
