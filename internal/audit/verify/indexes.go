package verify

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/history"
)

// A page of zeroes passes PostgreSQL's page checksum, and so does one whose last write was lost. In an index, either makes lookups miss rows
// that a scan of the table finds. So the standby's B-trees are checked with amcheck, and a table with a damaged one counts as damaged.
//
// amcheck reads an index at full speed, under one snapshot. An old snapshot slows apply, so the background scan compares an index with its
// rows only if the table is small, and otherwise checks its structure alone. It rests after each index.

const (
	smallTableBytes = 1 << 30
	// A check that is held to a rate rests for at least indexRest times as long as it took.
	indexRest = 4
)

const (
	selectIndexes = `
		SELECT t.id, indexrelid, relname::text, coalesce(pg_relation_size(indexrelid), 0), coalesce(pg_relation_size(relid), 0),
		       indexprs IS NOT NULL OR indpred IS NOT NULL
		FROM tidemark.tables t JOIN pg_index ON indrelid = relid JOIN pg_class c ON c.oid = indexrelid JOIN pg_am am ON am.oid = relam
		WHERE t.id = ANY ($1) AND indisvalid AND relkind = 'i' AND amname = 'btree' ORDER BY 1, 2`
	undefinedFile = "58P01"
)

type btree struct {
	Table             change.TableID
	OID               uint32
	Name              string
	Bytes, TableBytes int64
	// HasExpression says that it has one, or a predicate. A function, a dictionary or a setting may have changed since its entries were made.
	// They then do not fit their rows on either twin, which is no damage.
	HasExpression bool
}

// withIndexChecker runs a step on a connection that tidemark.end_blockers knows by its name, and lets no schema change wait for.
func (a *audit) withIndexChecker(ctx context.Context, step func(*pgx.Conn) error) error {
	return a.persist(ctx, func() error {
		conn, err := database.Connect(ctx, a.Server, "index check")
		if err != nil {
			return err
		}
		defer database.Close(conn)
		if _, err := conn.Exec(ctx, `SET lock_timeout = '5s'; SET client_connection_check_interval = 1000`); err != nil {
			return err
		}
		return step(conn)
	})
}

// damagedIndexes describes the first damaged index of each of the tables that has one. It finds none on a server
// without amcheck's library, of which "tidemark doctor" warns. If the check of one index keeps failing, as when schema changes end it again
// and again, passOver is told and the others are checked. With no passOver, that is an error.
func (a *audit) damagedIndexes(ctx context.Context, tables []int64, passOver func(btree, error)) (map[change.TableID]string, error) {
	damaged := map[change.TableID]string{}
	var left []btree
	// Each attempt goes on with the index at which the last one failed, and each index that is done renews the patience.
	for listed := len(tables) == 0; !listed || len(left) > 0; {
		var failure error // of the last check
		err := a.withIndexChecker(ctx, func(conn *pgx.Conn) (err error) {
			if !listed {
				if left, err = listIndexes(ctx, conn, tables); err != nil {
					return err
				}
				listed = true
			}
			for before := len(left); len(left) > 0; left = left[1:] {
				if index := left[0]; damaged[index.Table] == "" {
					var complaint string
					if complaint, failure = a.checkIndex(ctx, conn, index); failure != nil && len(left) < before {
						return nil
					} else if failure != nil {
						return failure
					} else if complaint != "" {
						damaged[index.Table] = "Its index " + index.Name + " is damaged: " + complaint + "."
					}
				}
			}
			return nil
		})
		if err != nil && (passOver == nil || !errors.Is(err, failure) || ctx.Err() != nil) {
			return nil, err
		} else if err != nil {
			passOver(left[0], err)
			left = left[1:]
		}
	}
	return damaged, nil
}

func listIndexes(ctx context.Context, conn *pgx.Conn, tables []int64) ([]btree, error) {
	if _, err := conn.Exec(ctx, `LOAD '$libdir/amcheck'`); database.ServerError(err).Code == undefinedFile {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	rows, _ := conn.Query(ctx, selectIndexes, tables)
	return pgx.CollectRows(rows, pgx.RowToStructByPos[btree])
}

// checkIndex gives amcheck's complaint, if it has one.
func (a *audit) checkIndex(ctx context.Context, conn *pgx.Conn, index btree) (complaint string, err error) {
	if err := a.meter.spend(ctx, 0); err != nil {
		return "", err
	}
	began := time.Now()
	againstRows := !index.HasExpression && (a.progress == nil || index.TableBytes <= smallTableBytes)
	_, err = conn.Exec(ctx, `SELECT tidemark.check_index($1::oid, $2)`, index.OID, againstRows)
	a.meter.rest(index.Bytes, indexRest*time.Since(began))
	// Any other error, such as that of an application's comparison, says nothing about the disk.
	switch e := database.ServerError(err); {
	case e.SeverityUnlocalized != "ERROR":
	case e.Code == "XX001" || e.Code == "XX002": // corrupted data, and a corrupted index
		return e.Message, nil
	case e.Where == "" && (e.Code[:2] == "XX" || e.Code[:2] == "58"): // a page or a file that cannot be read
		return e.Message, nil
	}
	return "", err
}

// checkIndexes reports those of the tables whose index is damaged, and has them put in quarantine. Their rows have been found right.
func (a *audit) checkIndexes(ctx context.Context, tables []int64, contents history.Contents) error {
	damaged, err := a.damagedIndexes(ctx, tables, func(index btree, why error) {
		a.uncompared = fmt.Sprintf("the index %s of %v could not be checked: %v", index.Name, contents.Definitions[index.Table], why)
	})
	var suspects []int64
	for id := range damaged {
		suspects = append(suspects, int64(id))
	}
	if err == nil {
		suspects, err = a.examine(ctx, suspects)
	}
	for _, id := range suspects {
		m := inTable(contents.Definitions[change.TableID(id)], InStandby, damaged[change.TableID(id)])
		m.OfIndex = true
		a.report(m)
	}
	return err
}
