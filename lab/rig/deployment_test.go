package rig_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"

	"github.com/tidemark-db/tidemark/lab/claim"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

type point struct {
	Number int64
	U      int64 `json:",string"`
	D      int64 `json:",string"`
}

// head is the newest sync point, as the operator sees it.
func head(t *testing.T, lab *rig.Lab) (p point) {
	t.Helper()
	pgtest.Eventually(t, "the operator can list sync points", func() bool {
		out, err := lab.Output(t.Context(), "points", "--last", "1", "--json")
		return err == nil && json.Unmarshal(out, &p) == nil
	})
	return p
}

func createTables(ctx context.Context, lab *rig.Lab) error {
	for n, server := range lab.Leaders(topology.East) {
		conn, err := pgx.Connect(ctx, server.Conninfo)
		if err != nil {
			return err
		}
		defer conn.Close(ctx)
		if _, err := conn.Exec(ctx, fmt.Sprintf("CREATE SCHEMA shard_%04d CREATE TABLE t (id bigint PRIMARY KEY)", n)); err != nil {
			return err
		}
	}
	return nil
}

// insert commits a row on node n0, and gives its timestamp.
func insert(ctx context.Context, conn *pgx.Conn, id int64) (ts int64, err error) {
	if _, err := conn.Exec(ctx, "INSERT INTO shard_0000.t VALUES ($1)", id); err != nil {
		return 0, err
	}
	err = conn.QueryRow(ctx, "SELECT tidemark.last_commit_ts()").Scan(&ts)
	return ts, err
}

// replicate writes a new row, and gives the ids that the standby shows at the first sync point that should have it.
func replicate(t *testing.T, lab *rig.Lab) (ids []int64) {
	t.Helper()
	var id, ts int64
	pgtest.Eventually(t, "the primary takes a write", func() bool {
		conn, err := pgx.Connect(t.Context(), lab.Leaders(topology.East)[0].Conninfo)
		if err == nil {
			defer conn.Close(t.Context())
			id = time.Now().UnixMicro()
			ts, err = insert(t.Context(), conn, id)
		}
		return err == nil
	})
	var p point
	pgtest.Eventually(t, "a sync point covers the write", func() bool { p = head(t, lab); return p.U >= ts })
	standby := connect(t, lab.Leaders(topology.West)[0].AdminConninfo)
	defer standby.Close(t.Context())
	pgtest.Eventually(t, "the standby can be read at it", func() bool {
		return standby.QueryRow(t.Context(), "SELECT array_agg(id) FROM tidemark.at(NULL::shard_0000.t, $1)", p.D).Scan(&ids) == nil
	})
	if !slices.Contains(ids, id) {
		t.Fatalf("sync point %d lacks the write at %d", p.Number, ts)
	}
	return ids
}

func TestEtcdAndTheStreamBothCrossTheLink(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, rig.Options{RTT: 20 * time.Millisecond, Populate: createTables})
	ctx, primary := t.Context(), lab.Leaders(topology.East)[0]
	replicate(t, lab)

	// East has a member of etcd. It can lose its lease only if that member's peers are cut off too.
	must(t, lab.Partition(ctx, topology.East))
	pgtest.Eventually(t, "east is fenced", func() bool {
		return !ask[bool](t, primary.AdminConninfo, "SELECT writable FROM tidemark.state()")
	})
	head(t, lab)
	must(t, lab.Heal(ctx))
	replicate(t, lab)

	// The standby's agent makes the connection, so this cut works only if the link can tell who is calling.
	must(t, lab.Partition(ctx, "west-n1"))
	after := ask[int64](t, lab.Leaders(topology.East)[1].AdminConninfo, "SELECT tidemark.clock()")
	for began := time.Now(); time.Since(began) < 2*time.Second; {
		if p := head(t, lab); p.U > after {
			t.Fatalf("sync point %d has news from beyond the cut", p.Number)
		}
	}
	must(t, lab.Heal(ctx))

	must(t, lab.Partition(ctx, topology.Witness))
	replicate(t, lab)
	must(t, lab.Heal(ctx))
	for _, region := range topology.Clusters() {
		must(t, lab.Kill(ctx, region))
		head(t, lab)
		must(t, lab.Mend(ctx))
		replicate(t, lab)
	}
}

func TestReplicationFollowsLeaderMovesUnderLoad(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 2} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			t.Parallel()
			lab := labtest.Start(t, rig.Options{Nodes: 1, Replicas: replicas, RTT: 20 * time.Millisecond, Populate: createTables})
			var next atomic.Int64
			var acknowledged sync.Map
			writing, stop := context.WithCancel(t.Context())
			var writers sync.WaitGroup
			defer writers.Wait()
			defer stop()
			for range 4 {
				writers.Go(func() {
					againstLeader(writing, lab, func(conn *pgx.Conn) error {
						id := next.Add(1)
						_, err := insert(writing, conn, id)
						if err == nil {
							acknowledged.Store(id, true)
						}
						time.Sleep(5 * time.Millisecond)
						return err
					})
				})
			}
			for _, move := range []rig.Move{{How: rig.Planned}, {How: rig.Killed}, {How: rig.Frozen, Away: time.Second, Deluded: time.Second}} {
				for _, node := range []string{"east-n0", "west-n0"} {
					must(t, lab.MoveLeader(t.Context(), node, move))
					replicate(t, lab)
				}
			}
			stop()
			writers.Wait()

			standby := replicate(t, lab)
			primary := ask[[]int64](t, lab.Leaders(topology.East)[0].Conninfo, "SELECT array_agg(id ORDER BY id) FROM shard_0000.t")
			if slices.Sort(standby); !slices.Equal(primary, standby) {
				t.Errorf("the primary's %d rows are not the standby's %d", len(primary), len(standby))
			}
			for id := range acknowledged.Range {
				if _, found := slices.BinarySearch(standby, id.(int64)); !found {
					t.Fatalf("row %d was acknowledged, and is lost", id)
				}
			}
		})
	}
}

func TestHostsStartTheirOwnPartsInAnyOrder(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	ports, err := claim.ReservePorts(64, topology.PortLimit)
	must(t, err)
	t.Cleanup(ports.Close)
	hosts := []string{"127.0.0.2", "127.0.0.3", "127.0.0.4", "127.0.0.5", "127.0.0.6"}
	plan, err := topology.Spread(topology.Shape{Nodes: 1, Replicas: 1},
		topology.Hosts{Servers: hosts[:2]}, topology.Hosts{Servers: hosts[2:4]}, hosts[4], ports.First)
	must(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 2*pgtest.Patience)
	defer cancel()
	options := func() rig.Options {
		return rig.Options{Dir: labtest.Dir(t), BinDir: pgtest.BinDir(), Tethered: true, Populate: createTables}
	}

	parts := make([]*rig.Lab, len(hosts))
	var starting errgroup.Group
	for i, host := range slices.Backward(hosts) {
		o := options()
		starting.Go(func() (err error) {
			if parts[i], err = rig.UpHost(ctx, o, plan, host); err == nil {
				labtest.Adopt(t, parts[i])
			}
			return err
		})
	}
	desk, err := rig.Enrol(ctx, options(), plan)
	must(t, errors.Join(starting.Wait(), err))
	replicate(t, desk)

	if got := len(parts[4].Processes()); got != 1 {
		t.Errorf("the witness host runs %d processes", got)
	}
	open, _, _ := strings.Cut(desk.Leaders(topology.East)[0].AdminConninfo, " password=")
	if _, err := pgx.Connect(ctx, open); err == nil {
		t.Error("a server that listens on every address asks for no password")
	}
	must(t, parts[2].Restart(ctx, "all"))
	replicate(t, desk)
}
