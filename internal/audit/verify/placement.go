package verify

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// The standby stores each row in the partition that the primary chose, so the checksums agree even where the standby would
// choose another. It would if the key calls a function that is wrongly declared immutable, or sorts text by another version
// of the C library or of ICU. Its queries would then miss those rows.

// doubtfulPartitions gives those of the tables in $1 that lie below a key with an expression or a collation.
const doubtfulPartitions = `
	WITH RECURSIVE above (id, relid) AS (
		SELECT id, relid::oid FROM tidemark.tables WHERE id = ANY ($1)
		UNION ALL
		SELECT id, inhparent FROM above JOIN pg_inherits ON inhrelid = relid)
	SELECT DISTINCT id FROM above JOIN pg_partitioned_table ON partrelid = relid WHERE partexprs IS NOT NULL OR 0 <> ANY (partcollation)`

// readKeyCollations gives the name and the library's version of each collation that decides which partition a row belongs in.
// A list or a hash of a plain column goes by the bytes alone, unless the collation is not deterministic.
const readKeyCollations = `
	SELECT name, version FROM (
		SELECT DISTINCT c.oid::regcollation::text,
		       CASE WHEN collprovider = 'd' THEN pg_database_collation_actual_version((SELECT oid FROM pg_database WHERE datname = current_database()))
		            ELSE pg_collation_actual_version(c.oid) END
		FROM pg_partitioned_table JOIN pg_collation c ON c.oid = ANY (partcollation)
		WHERE (partstrat = 'r' OR partexprs IS NOT NULL OR NOT collisdeterministic)
		  AND EXISTS (SELECT FROM pg_inherits JOIN pg_class p ON p.oid = inhrelid JOIN pg_namespace n ON n.oid = relnamespace
		              WHERE inhparent = partrelid AND nspname !~ '^pg_' AND nspname <> ALL ((SELECT excluded_schemas FROM tidemark.node)::name[]))
	) collations (name, version) WHERE version IS NOT NULL`

const (
	kindKeyCollation = "LIBRARY VERSION OF COLLATION"
	librariesDiffer  = "The twins' libraries have different versions."
)

// watchPlacement has the reader count misplaced rows in its tally as it scans these tables.
func (r *reader) watchPlacement(ctx context.Context, tables []int64) error {
	rows, _ := r.Query(ctx, doubtfulPartitions, tables)
	ids, err := pgx.CollectRows(rows, pgx.RowTo[int64])
	for _, id := range ids {
		r.tally.misplaced[change.TableID(id)] = 0
	}
	if err != nil {
		return err
	}
	rows, _ = r.Query(ctx, `SELECT table_id, noted_by::text FROM tidemark.misplaced WHERE table_id = ANY ($1)`, tables)
	r.tally.notes, err = pgx.CollectRows(rows, pgx.RowToStructByPos[misplacedNote])
	return err
}

// misplacedNote is a row of tidemark.misplaced: a transaction of apply has stored a row in a partition whose bounds exclude it here.
type misplacedNote struct {
	Table   int64
	NotedBy string
}

// forgetMisplaced deletes the notes that a scan began with, of those tables in which it found every row in its place.
// A note that was made since may be of a row that the scan did not see, so it stays.
func (a *audit) forgetMisplaced(ctx context.Context, scanned *tally) error {
	for _, note := range scanned.notes {
		if id := change.TableID(note.Table); scanned.misplaced[id] > 0 || scanned.unreadable[id] != "" {
			continue
		}
		if err := a.connected(ctx, func(conn *pgx.Conn) error {
			_, err := conn.Exec(ctx, `DELETE FROM tidemark.misplaced WHERE table_id = $1 AND noted_by::text = $2`, note.Table, note.NotedBy)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// notedMisplaced gives the partitions of a standby's node in which apply has stored a row that the node would look for elsewhere.
func notedMisplaced(ctx context.Context, q database.Querier) ([]Mismatch, error) {
	rows, _ := q.Query(ctx, `
		SELECT nspname, relname FROM tidemark.tables JOIN pg_class c ON c.oid = relid JOIN pg_namespace n ON n.oid = relnamespace
		WHERE id IN (SELECT table_id FROM tidemark.misplaced) AND relispartition AND (SELECT side FROM tidemark.node) = 'standby' ORDER BY 1, 2`)
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (Mismatch, error) {
		m := Mismatch{In: InPartitions, Detail: "The standby has applied a row that does not belong in this partition there, so queries by the key miss it."}
		err := row.Scan(&m.Shard, &m.Table)
		return m, err
	})
}

// passingFailures are the classes of SQLSTATE that say nothing about a key: a deadlock, a lack of resources, a lock that was not
// granted, and a cancellation.
var passingFailures = []string{"40", "53", "55", "57"}

// countMisplaced looks at the pages that have just been hashed. A key can need what only the application's sessions have, such as
// a custom setting. If it fails here, nothing can be said about that table.
func (r *reader) countMisplaced(ctx context.Context, id change.TableID, first, pages int64) error {
	if _, watched := r.tally.misplaced[id]; !watched {
		return nil
	}
	if _, err := r.Exec(ctx, `SAVEPOINT placement`); err != nil {
		return err
	}
	var count int64
	err := r.QueryRow(ctx, `SELECT tidemark.misplaced_rows($1, $2, $3)`, int64(id), first, pages).Scan(&count)
	failure := database.ServerError(err)
	switch {
	case err == nil:
		r.tally.misplaced[id] += count
		_, err = r.Exec(ctx, `RELEASE placement`)
	case failure.SeverityUnlocalized != "ERROR":
	case slices.Contains(passingFailures, failure.Code[:2]):
		err = problem.New(Interrupted, "could not check the rows of a partition: %w", err).WithHint(afterMigration)
	default:
		if r.tally.misplaced[id] == 0 {
			delete(r.tally.misplaced, id)
		}
		_, err = r.Exec(ctx, `ROLLBACK TO placement; RELEASE placement`)
	}
	return err
}

func (a *audit) reportMisplaced(c comparison) {
	for id, count := range c.standby.misplaced {
		if d, defined := c.contents.Definitions[id]; defined && count > 0 {
			a.report(Mismatch{Shard: d.Schema, Table: d.Name, In: InPartitions,
				Detail: fmt.Sprintf("On the standby, %d of its rows do not belong in this partition, so queries by the key miss them.", count)})
		}
	}
}

// keyCollations gives the version of each collation in readKeyCollations.
func keyCollations(ctx context.Context, q database.Querier) (map[string]string, error) {
	versions := map[string]string{}
	var name, version string
	rows, _ := q.Query(ctx, readKeyCollations)
	_, err := pgx.ForEachRow(rows, []any{&name, &version}, func() error {
		versions[name] = version
		return nil
	})
	return versions, err
}

// DoubtedPlacement says why a standby's node may look for rows in other partitions than those that hold them, by what apply, its last
// scan or a comparison has found. It is empty if they found nothing of the kind. It needs nothing from the primary.
func DoubtedPlacement(ctx context.Context, q database.Querier) (string, error) {
	noted, err := notedMisplaced(ctx, q)
	if err != nil {
		return "", err
	}
	found, err := recordedFindings(ctx, q)
	for _, m := range slices.Concat(found, noted) {
		switch {
		case m.In == InPartitions:
			return fmt.Sprintf("%s.%s holds rows that belong in another partition", m.Shard, m.Table), nil
		case m.isOfKeyCollation():
			return fmt.Sprintf("the %s is not its twin's, and a partition key sorts by it", m.Object), nil
		}
	}
	return "", err
}

func recordedFindings(ctx context.Context, q database.Querier) (found []Mismatch, err error) {
	err = q.QueryRow(ctx, `
		SELECT coalesce((SELECT mismatches FROM tidemark.scans JOIN tidemark.node USING (reign) WHERE side = 'standby'), '[]')`).Scan(&found)
	return found, err
}

func (m Mismatch) isOfKeyCollation() bool {
	return strings.HasPrefix(m.Object, strings.ToLower(kindKeyCollation))
}
