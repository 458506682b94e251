package check

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// Clients break the rules of a transaction across nodes, while its servers restart. Each attempt writes one row, with a number of
// its own, on the home and on another node. Whatever the clients do, no sync point may hold a row on only one of them.

func ticketScenarios() []Scenario {
	small := func(s *Setup) { s.Lab.Replicas, s.Layout.Shards, s.Load.Rate = 1, 8, 100 }
	return []Scenario{{
		Name: "tickets", Summary: "identifiers are used twice, tickets are wrong or stale, and strangers decide, while servers restart and leaders move",
		Full: Extent{Faults: 30}, Short: Extent{Faults: 3}, Setup: small,
		Play: repeat(misuseTickets),
	}, {
		Name: "paused-clients", Summary: "marks pass clients that pause amid a commit across nodes; then a server crashes or a leader moves, and they go on",
		Full: Extent{Faults: 30}, Short: Extent{Faults: 3}, Setup: small,
		Play: repeat(pauseClients),
	}}
}

func ticketFaults() []Fault {
	return []Fault{
		{Name: "misused-tickets", Weight: 1, Alone: true, Inject: misuseTickets},
		{Name: "paused-clients", Weight: 1, Alone: true, Inject: pauseClients},
	}
}

// A misuse prepares its parts, and returns what its clients then ask of the home.
type misuse func(c *clients, ctx context.Context, gid string) (func() error, error)

var misuses = map[string]misuse{
	"vanishes": func(c *clients, ctx context.Context, gid string) (func() error, error) {
		row, ticket, err := c.prepare(ctx, gid)
		return func() error { return c.mayCommit(ctx, gid, row, ticket) }, err
	},
	"used-twice": func(c *clients, ctx context.Context, gid string) (func() error, error) {
		if _, err := c.complete(ctx, gid); err != nil {
			return nil, err
		}
		row, ticket, err := c.prepare(ctx, gid)
		return func() error { return c.mayCommit(ctx, gid, row, ticket) }, err
	},
	"rival-vanishes": func(c *clients, ctx context.Context, gid string) (func() error, error) {
		_, err := c.complete(ctx, gid)
		if err == nil {
			_, _, err = c.prepare(ctx, gid)
		}
		return func() error { return nil }, err
	},
	"stale-ticket": func(c *clients, ctx context.Context, gid string) (func() error, error) {
		stale, err := c.complete(ctx, gid)
		if err != nil {
			return nil, err
		}
		row, _, err := c.prepare(ctx, gid)
		return func() error { return c.mustFail(ctx, gid, row, stale) }, err
	},
	"wrong-ticket": func(c *clients, ctx context.Context, gid string) (func() error, error) {
		_, others, otherErr := c.prepare(ctx, gid+"-other")
		row, ticket, err := c.prepare(ctx, gid)
		return func() error {
			return errors.Join(c.mustFail(ctx, gid, row, others), c.mustFail(ctx, gid, row, strings.Replace(ticket, ":", ":x", 1)),
				c.mustFail(ctx, gid, row, fmt.Sprint(trial.Now())), c.mayCommit(ctx, gid, row, ticket))
		}, errors.Join(otherErr, err)
	},
	"stranger": func(c *clients, ctx context.Context, gid string) (func() error, error) {
		row, ticket, err := c.prepare(ctx, gid)
		return func() error {
			forged := pgserver.MadeUpTicket(gid, 0, int64(trial.Now()))
			if _, err := c.decide(ctx, gid, noRow, forged); err != nil {
				return err
			}
			return c.mustFail(ctx, gid, row, ticket)
		}, err
	},
}

// noRow is what a stranger writes on the home.
const noRow = 0

// clients are those of one fault.
type clients struct {
	run          *Run
	home, other  string // nodes
	table        string
	rows         int
	acknowledged []int
}

func (c *clients) leader(cluster, node string) rig.Server {
	leaders := c.run.Lab.Leaders(cluster)
	return leaders[slices.IndexFunc(leaders, func(s rig.Server) bool { return s.Node == node })]
}

func (c *clients) conninfo(node string) string { return c.leader(c.run.Primary(), node).Conninfo }

func (c *clients) onBoth(ctx context.Context, sql string) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		return errors.Join(trial.Exec(ctx, c.conninfo(c.home), sql), trial.Exec(ctx, c.conninfo(c.other), sql))
	})
}

// prepareAndLeave begins a transaction with work, prepares it, and hangs up.
func prepareAndLeave(ctx context.Context, conninfo, work, gid string) (ticket string, err error) {
	conn, err := pgx.Connect(ctx, conninfo)
	if err != nil {
		return "", err
	}
	defer conn.Close(ctx)
	if _, err := conn.Exec(ctx, work); err != nil {
		return "", err
	}
	return trial.Prepare(ctx, conn, gid)
}

// prepare waits until an earlier part with the identifier has been finished.
func (c *clients) prepare(ctx context.Context, gid string) (row int, ticket string, err error) {
	err = trial.Until(ctx, trial.Patience, func(ctx context.Context) (err error) {
		c.rows++
		ticket, err = prepareAndLeave(ctx, c.conninfo(c.other), fmt.Sprintf("BEGIN; INSERT INTO %s VALUES (%d)", c.table, c.rows), gid)
		return err
	})
	return c.rows, ticket, err
}

// decide asks until the home has either committed, or refused the transaction itself, which gives a timestamp of 0.
func (c *clients) decide(ctx context.Context, gid string, row int, ticket string) (timestamp int64, err error) {
	err = trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		conn, err := pgx.Connect(ctx, c.conninfo(c.home))
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		_, err = conn.Exec(ctx, fmt.Sprintf("BEGIN; INSERT INTO %s SELECT %d WHERE %[2]d <> %d; SELECT tidemark.decide('%s', '%s'); COMMIT", c.table, row, noRow, gid, ticket))
		if slices.Contains([]string{"40001", "22023", "0A000"}, sqlState(err)) {
			return nil
		} else if err != nil {
			return err
		}
		if row != noRow {
			c.acknowledged = append(c.acknowledged, row)
		}
		return conn.QueryRow(ctx, "SELECT tidemark.last_commit_ts()").Scan(&timestamp)
	})
	return timestamp, err
}

// mayCommit is for a right ticket. An agent may have had the transaction refused first.
func (c *clients) mayCommit(ctx context.Context, gid string, row int, ticket string) error {
	_, err := c.decide(ctx, gid, row, ticket)
	return err
}

func (c *clients) mustFail(ctx context.Context, gid string, row int, ticket string) error {
	timestamp, err := c.decide(ctx, gid, row, ticket)
	if timestamp != 0 {
		return fmt.Errorf("the home has committed %s with %q", gid, ticket)
	}
	return err
}

// complete takes a transaction through all its steps, and gives the ticket that it has used.
func (c *clients) complete(ctx context.Context, gid string) (ticket string, err error) {
	row, ticket, err := c.prepare(ctx, gid)
	if err != nil {
		return "", err
	}
	timestamp, err := c.decide(ctx, gid, row, ticket)
	if timestamp != 0 {
		_ = trial.Exec(ctx, c.conninfo(c.other), fmt.Sprintf("COMMIT PREPARED '%s@%d'", gid, timestamp)) // or an agent does it
	}
	return ticket, err
}

// disturb may restart one of the two nodes' leaders, or move it. It does not wait for the parts to be finished.
func (c *clients) disturb(ctx context.Context) error {
	r := c.run
	leader := c.leader(r.Primary(), []string{c.home, c.other}[r.Random.IntN(2)])
	switch how := r.Random.IntN(4); {
	case how == 0:
		return nil
	case how == 1 && r.setup.Lab.Replicas > 0:
		r.Logf("  with a move of %s", leader.Name)
		return r.moveLeader(ctx, leader, rig.Planned)
	}
	r.Logf("  with a crash of %s", leader.Name)
	if err := r.Lab.Kill(ctx, "server:"+leader.Name); err != nil {
		return err
	}
	return r.Lab.Start(ctx, "server:"+leader.Name)
}

func misuseTickets(ctx context.Context, r *Run) error {
	return playClients(ctx, r, "misused-tickets", (*clients).misuseAll)
}

func pauseClients(ctx context.Context, r *Run) error {
	return playClients(ctx, r, "paused-clients", (*clients).pause)
}

// playClients has clients work on two nodes, with identifiers of a prefix, and then looks for half a transaction.
func playClients(ctx context.Context, r *Run, fault string, play func(c *clients, ctx context.Context, prefix string) error) error {
	other := r.pickLeader(r.Primary()).Node
	schema := fmt.Sprint("tickets_", r.faultCount())
	c := &clients{run: r, home: r.pickOtherNode(other), other: other, table: schema + ".halves"}
	if c.home == c.other {
		return nil
	}
	r.Fault(fault, c.other+", with the home on "+c.home)
	if err := c.onBoth(ctx, fmt.Sprintf("CREATE SCHEMA IF NOT EXISTS %s; CREATE TABLE IF NOT EXISTS %s (n int)", schema, c.table)); err != nil {
		return err
	}
	first, err := r.AwaitFresh(ctx)
	if err != nil {
		return err
	}
	if err := play(c, ctx, fmt.Sprintf("tidemark:%s:%s-", c.home, schema)); err != nil {
		return err
	}
	if err := r.Recover(ctx); err != nil {
		return err
	}
	if err := c.expectWholes(ctx, first.Number); err != nil {
		return err
	}
	return c.onBoth(ctx, "DROP SCHEMA IF EXISTS "+schema+" CASCADE")
}

// misuseAll plays all the misuses at once.
func (c *clients) misuseAll(ctx context.Context, prefix string) error {
	r := c.run
	var decisions []func() error
	for _, name := range slices.Sorted(maps.Keys(misuses)) {
		decision, err := misuses[name](c, ctx, prefix+name)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		decisions = append(decisions, decision)
	}
	// Some are decided before the disturbance, and the rest after it.
	decisions = append(decisions, func() error { return c.disturb(ctx) })
	r.Random.Shuffle(len(decisions), func(i, j int) { decisions[i], decisions[j] = decisions[j], decisions[i] })
	for _, step := range decisions {
		if err := step(); err != nil {
			return err
		}
	}
	r.count("misused_parts", int64(c.rows))
	r.count("misused_parts_committed", int64(len(c.acknowledged)))
	return nil
}

// expectWholes compares the two nodes at each sync point from the first to a fresh one, which must hold all that was acknowledged.
func (c *clients) expectWholes(ctx context.Context, first int64) error {
	last, err := c.run.AwaitFresh(ctx)
	if err != nil {
		return err
	}
	var rowsByPoint [2][]string
	for i, node := range []string{c.home, c.other} {
		if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) (err error) {
			rowsByPoint[i], err = trial.Ask[[]string](ctx, c.leader(c.run.Standby(), node).Conninfo, fmt.Sprintf(`
				SELECT array_agg(number || ': ' || ARRAY(SELECT n || ',' FROM tidemark.at(NULL::%s, d) ORDER BY n)::text ORDER BY number)
				FROM tidemark.sync_points WHERE number BETWEEN %d AND %d HAVING max(number) = %[3]d`, c.table, first, last.Number))
			return err
		}); err != nil {
			return err
		}
	}
	onHome, onOther := rowsByPoint[0], rowsByPoint[1]
	for i := range min(len(onHome), len(onOther)) {
		if home, other := onHome[len(onHome)-1-i], onOther[len(onOther)-1-i]; home != other {
			return fmt.Errorf("a sync point holds half a transaction: the home has %s, and the other node %s", home, other)
		}
	}
	for _, row := range c.acknowledged {
		if newest := onHome[len(onHome)-1]; !strings.Contains(newest, fmt.Sprintf(`"%d,"`, row)) {
			return fmt.Errorf("row %d was acknowledged, and is not in sync point %s", row, newest)
		}
	}
	return nil
}
