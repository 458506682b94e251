package handoff

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/indexes"
	"github.com/tidemark-db/tidemark/internal/supervise"
)

const (
	// buildsEvery is how often a switchover that waits for an index asks again.
	buildsEvery = 500 * time.Millisecond
	// replayPatience is how long it waits for the standby to hear of an index. One that is further behind is refused anyway.
	replayPatience = 10 * time.Second
)

// awaitIndexes waits, for at most p.IndexTimeout, until the standby has built the indexes that it lacks now or is about to lack.
// Writes and migrations go on meanwhile, so it may lack others by then. Those count as schema changes that it is behind with.
func (p Planner) awaitIndexes(ctx context.Context, role fleet.Role) error {
	admitted, err := p.Store.Overview(ctx)
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelChecks)
	giveUp := time.Now().Add(p.IndexTimeout)
	for _, node := range role.Nodes {
		group.Go(func() error {
			// Both are asked at once, because a look across the link takes most of a second.
			leader := admitted.Leader(role.Standby, node)
			first := make(chan []indexes.Build, 1)
			go func() { first <- p.unbuiltIndexes(ctx, leader) }()
			waited, err := p.awaitPrimaryBuilds(ctx, node, admitted.Leader(role.Primary, node), giveUp)
			if err != nil {
				return err
			}
			awaited := <-first
			if waited {
				awaited = p.unbuiltIndexes(ctx, leader)
			}
			if len(awaited) > 0 && p.IndexTimeout > 0 && p.Awaiting != nil {
				p.Awaiting(node, awaited)
			}
			for len(awaited) > 0 {
				if err := refuseForIndexes(role, node, awaited, time.Now().After(giveUp)); err != nil {
					return err
				}
				if err := supervise.Pause(ctx, buildsEvery); err != nil {
					return err
				}
				awaited = slices.DeleteFunc(p.unbuiltIndexes(ctx, leader), func(b indexes.Build) bool {
					return !slices.ContainsFunc(awaited, func(a indexes.Build) bool { return a.OID == b.OID })
				})
			}
			return nil
		})
	}
	return group.Wait()
}

// primaryBuilds finds the unique indexes that a primary is building concurrently, and that its twin will leave to the background.
const primaryBuilds = `
	SELECT coalesce(array_agg(index_relid::regclass::text), '{}')
	FROM pg_stat_progress_create_index JOIN pg_index ON indexrelid = index_relid JOIN tidemark.tables t ON t.relid = indrelid
	WHERE datname = current_database() AND command = 'CREATE INDEX CONCURRENTLY' AND indisunique
	  AND pg_relation_size(indrelid) > pg_size_bytes(current_setting('tidemark.inline_scan_limit'))`

// awaitPrimaryBuilds waits until the builds that a primary is running now have ended and been replayed, or until giveUp. One that
// ended just before the writes stop would leave its table closed on the new primary, for as long as the build takes there.
func (p Planner) awaitPrimaryBuilds(ctx context.Context, node fleet.NodeName, leader fleet.ServerName, giveUp time.Time) (waited bool, err error) {
	if p.IndexTimeout == 0 {
		return false, nil
	}
	awaited, _ := p.runningBuilds(ctx, leader)
	if len(awaited) == 0 {
		return false, nil
	}
	if p.Awaiting != nil {
		p.Awaiting(node, awaited)
	}
	var replayedAt fleet.Timestamp
	for time.Now().Before(giveUp) {
		if err := supervise.Pause(ctx, buildsEvery); err != nil {
			return true, err
		}
		running, clock := p.runningBuilds(ctx, leader)
		switch {
		case len(awaited) > 0: // a build leaves the view a moment before it commits, so this look's clock may be too early
			awaited = slices.DeleteFunc(awaited, func(b indexes.Build) bool { return !slices.Contains(running, b) })
		case replayedAt == 0 && clock != 0:
			replayedAt = clock
			giveUp = time.Now().Add(min(time.Until(giveUp), replayPatience))
		default:
			if head, err := p.Store.Head(ctx); err != nil || head.U >= replayedAt {
				return true, err
			}
		}
	}
	return true, nil
}

// runningBuilds also gives the server's clock. It gives neither for a server that does not answer.
func (p Planner) runningBuilds(ctx context.Context, leader fleet.ServerName) (builds []indexes.Build, clock fleet.Timestamp) {
	p.ask(ctx, leader, func(ctx context.Context, conn *pgx.Conn) {
		var names []string
		if conn.QueryRow(ctx, `SELECT (`+primaryBuilds+`), tidemark.clock()`).Scan(&names, &clock) != nil {
			return
		}
		for _, name := range names {
			builds = append(builds, indexes.Build{Index: name})
		}
	})
	return builds, clock
}

// unbuiltIndexes gives none for a server that does not answer. The check of the standby's fitness reports that.
func (p Planner) unbuiltIndexes(ctx context.Context, leader fleet.ServerName) (builds []indexes.Build) {
	p.ask(ctx, leader, func(ctx context.Context, conn *pgx.Conn) { builds, _ = indexes.List(ctx, conn) })
	return builds
}

// ask runs a question on a server, if that can be reached and is believed.
func (p Planner) ask(ctx context.Context, name fleet.ServerName, question func(context.Context, *pgx.Conn)) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	server, err := p.Config.Server(name)
	if err != nil || slices.Contains(p.Disbelieved, name) {
		return
	}
	conn, err := database.Connect(ctx, server, "switchover")
	if err != nil {
		return
	}
	defer database.Close(conn)
	question(ctx, conn)
}

func refuseForIndexes(role fleet.Role, node fleet.NodeName, builds []indexes.Build, overdue bool) error {
	refusal := func(format string, args ...any) *problem.Error {
		return problem.New(problem.Refused, "cannot switch over to %q: %s", role.Standby, fmt.Sprintf(format, args...)).WithDetail("Nothing was changed.")
	}
	for _, b := range builds {
		if b.Error != "" {
			return refusal("node %s cannot build the index %s: %s", node, b.Index, b.Error).
				WithHint("Give the standby what the index lacks there, or drop the index on the primary.")
		}
	}
	if overdue {
		return refusal("node %s is still building the index %s", node, builds[0].Index).
			WithHint(`"tidemark status" shows how far it has come. A switchover that is no dry run waits for as long as --wait-for-indexes says.`)
	}
	return nil
}
