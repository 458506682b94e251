package verify

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// askTimeout bounds the look at what the standby's servers remember.
const askTimeout = 10 * time.Second

// LastingDifferences gives the objects and roles that a verification has found to differ between the clusters, and that still do.
// It compares them again only if a node remembers a difference, so it usually costs two queries on each.
//
// It also gives the partitions in which apply or the last scan found misplaced rows, the collations of keys whose versions differ now, and
// those that have changed under the standby's indexes.
func (f Fleet) LastingDifferences(ctx context.Context, role fleet.Role) ([]Mismatch, error) {
	known, err := f.rememberedDifferences(ctx, role)
	if err != nil || len(known) == 0 {
		return nil, err
	}
	if misplaced := slices.DeleteFunc(slices.Clone(known), Mismatch.isOfObjects); len(misplaced) > 0 {
		return misplaced, nil
	}
	report, err := f.Run(ctx, Options{Schemas: true})
	if err != nil {
		return nil, problem.New(Interrupted, "could not tell whether %s still differs between the clusters: %w", known[0].Subject(), err)
	}
	known = slices.DeleteFunc(known, func(m Mismatch) bool { return report.Uncompared[m.Node] == "" })
	return slices.DeleteFunc(append(report.Mismatches, known...), func(m Mismatch) bool { return !m.isOfObjects() }), nil
}

func (f Fleet) rememberedDifferences(ctx context.Context, role fleet.Role) (known []Mismatch, err error) {
	ctx, cancel := context.WithTimeout(ctx, askTimeout)
	defer cancel()
	overview, err := f.Store.Overview(ctx)
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	var nodes errgroup.Group
	for _, node := range role.Nodes {
		nodes.Go(func() error {
			server, err := f.Config.Server(overview.Leader(role.Standby, node))
			if err != nil {
				return err
			}
			conn, err := database.Connect(ctx, server, "verify")
			if err != nil {
				return err
			}
			defer database.Close(conn)
			var found []Mismatch
			err = conn.QueryRow(ctx, `SELECT mismatches FROM tidemark.scans WHERE reign = $1`, int64(role.Reign)).Scan(&found)
			if err != nil && !errors.Is(err, pgx.ErrNoRows) {
				return err
			}
			noted, err := notedMisplaced(ctx, conn)
			if err != nil {
				return err
			}
			noted = slices.DeleteFunc(noted, func(m Mismatch) bool {
				return slices.ContainsFunc(found, func(f Mismatch) bool { return f.In == InPartitions && f.Shard == m.Shard && f.Table == m.Table })
			})
			outdated, err := outdatedCollations(ctx, conn)
			if err != nil {
				return err
			}
			collations, err := f.differingCollations(ctx, conn, overview.Leader(role.Primary, node))
			if len(collations) > 0 {
				outdated = nil // the twins' libraries come first, since indexes that are built now may have to be built again
			}
			mu.Lock()
			defer mu.Unlock()
			for _, m := range slices.Concat(found, noted, outdated, collations) {
				if m.isOfObjects() || m.In == InPartitions || m.In == InIndexes {
					m.Node = node
					known = append(known, m)
				}
			}
			return err
		})
	}
	err = nodes.Wait()
	return known, err
}

// differingCollations asks the primary only if the standby has a key that sorts by a library. An upgrade of the operating system
// can come between a scan and the switchover that it is made for.
func (f Fleet) differingCollations(ctx context.Context, standby *pgx.Conn, primary fleet.ServerName) (found []Mismatch, err error) {
	ours, err := keyCollations(ctx, standby)
	if err != nil || len(ours) == 0 {
		return nil, err
	}
	server, err := f.Config.Server(primary)
	if err != nil {
		return nil, err
	}
	conn, err := database.Connect(ctx, server, "verify")
	if err != nil {
		return nil, err
	}
	defer database.Close(conn)
	theirs, err := keyCollations(ctx, conn)
	for name, version := range theirs {
		if ours[name] != "" && ours[name] != version {
			found = append(found, object{kind: kindKeyCollation, name: name}.mismatch(librariesDiffer))
		}
	}
	return found, err
}
