package schema

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// pg_dump finds its objects under a snapshot, but has the server print them, and the server prints from the catalog as it is now. For an
// index that has been replaced since, it prints nothing or another name, and pg_dump reports no error. A lock keeps logged schema changes
// out of a primary's dump, but not those that are never logged, such as REINDEX CONCURRENTLY. So a dump counts only if every object that
// its snapshot saw is still the same afterwards. New objects do no harm.

// errReindexed is why a dump fails during which an object got another OID, and nothing else changed.
var errReindexed = errors.New("it was built anew")

// requireUnchanged compares the census with one that it takes under a new snapshot.
func (before census) requireUnchanged(ctx context.Context, server config.Server, purpose string) error {
	conn, err := database.Connect(ctx, server, purpose)
	if err != nil {
		return err
	}
	defer database.Close(conn)
	var after census
	if err := pgx.BeginTxFunc(ctx, conn, pgx.TxOptions{IsoLevel: pgx.RepeatableRead}, func(tx pgx.Tx) (err error) {
		after, err = takeCensus(ctx, tx, before.print.OwnRoles, before.print)
		return err
	}); err != nil {
		return err
	}
	moved := func(o Object, how error) error {
		return problem.New(problem.Superseded, "could not dump %s on server %q: %w meanwhile", o, server.Name, how).WithHint("It is tried again by itself.")
	}
	for _, d := range Differences(before.print, after.print) {
		if !d.Extra {
			return moved(d.Object, errors.New("it was changed"))
		}
	}
	for id, was := range before.objects {
		if is := after.objects[id]; was.counts && (is == nil || after.object(is) != before.object(was)) {
			return moved(before.object(was), errReindexed)
		}
	}
	return nil
}

// dumpAttempts bounds OutlastReindexing, since migrations may be waiting. One REINDEX can spoil two attempts.
const dumpAttempts = 4

// OutlastReindexing repeats an attempt to Dump that a REINDEX CONCURRENTLY has spoiled. Each attempt must take a new snapshot.
//
// A REINDEX of a whole database replaces one table's indexes after another for hours, and could spoil every attempt. But before each table
// it waits for the snapshots that are older than its new indexes. So one snapshot is held through all further attempts.
func OutlastReindexing(ctx context.Context, server config.Server, purpose string, attempt func() error) error {
	err := attempt()
	if !errors.Is(err, errReindexed) {
		return err
	}
	holder, err := database.Connect(ctx, server, purpose)
	if err != nil {
		return err
	}
	defer database.Close(holder)
	if _, err := holder.Exec(ctx, `BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT`); err != nil {
		return err
	}
	for range dumpAttempts - 1 {
		if err = attempt(); !errors.Is(err, errReindexed) {
			break
		}
	}
	return err
}
