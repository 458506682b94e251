package check

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// damageScenarios spoil the way from a node to its twin. Each waits until the agent has met the damage.
func damageScenarios() []Scenario {
	often, twice := Extent{Faults: 8}, Extent{Faults: 2}
	// TLS would catch these before Tidemark's own checks could.
	plainText := func(s *Setup) { s.Lab.Tune = func(c *config.Config) { c.TLS = config.TLS{Disabled: true} } }
	return []Scenario{{
		Name: "full-spool", Summary: "a standby agent's disk has no room, or very little",
		Full: often, Short: twice, Play: repeat(fillSpool),
	}, {
		Name: "corrupt-spool", Summary: "a spool's files are overwritten or cut short before they are applied",
		Full: often, Short: twice, Play: repeat(corruptSpool),
	}, {
		Name: "corrupt-frame", Summary: "the link flips bits in a node's stream, with TLS off",
		Full: Extent{Faults: 20}, Short: twice, Setup: plainText, Play: repeat(corruptFrames),
	}, {
		Name: "wrong-twin", Summary: "a standby agent is given another node's address for its twin, with TLS off",
		Full: Extent{Faults: 4}, Short: Extent{Faults: 1}, Setup: plainText, Play: repeat(wrongTwin),
	}}
}

// awaitHoldup waits until status gives this code for a node, and checks that sync points have stopped.
func (r *Run) awaitHoldup(ctx context.Context, node, code string) error {
	if _, err := r.awaitStatus(ctx, code+" for "+node, func(s fleetStatus) bool {
		return slices.ContainsFunc(s.HoldingBack, func(h holdup) bool { return h.Node == node && h.Code == code })
	}); err != nil {
		return err
	}
	stopped := trial.Now()
	if err := r.expectCommits(ctx); err != nil {
		return err
	}
	if newest := r.Points.Newest(); newest.U > stopped {
		return fmt.Errorf("sync point %d was published without %s", newest.Number, node)
	}
	return nil
}

func (r *Run) timesSaid(agent rig.Server, words string) int {
	return strings.Count(r.Lab.LogTail("agent:"+agent.Name, 1<<24), words)
}

// awaitComplaint does harm, and waits until an agent's log has something new of it.
func (r *Run) awaitComplaint(ctx context.Context, agent rig.Server, complaint string, harm func() error) error {
	before := r.timesSaid(agent, complaint)
	if err := harm(); err != nil {
		return err
	}
	return trial.Until(ctx, trial.Patience, func(context.Context) error {
		if r.timesSaid(agent, complaint) == before {
			return fmt.Errorf("the agent of %s has not said %q", agent.Name, complaint)
		}
		return nil
	})
}

// fillSpool limits the size of the agent's files. Unlike a small file system, that needs no root.
func fillSpool(ctx context.Context, r *Run) error {
	victim := r.pickLeader(r.Standby())
	room := []uint64{0, 256 << 10}[r.faultCount()%2]
	r.Fault("full-spool", fmt.Sprintf("%s, with room for %d bytes", victim.Name, room))
	var usual unix.Rlimit
	if err := unix.Prlimit(victim.AgentPid, unix.RLIMIT_FSIZE, nil, &usual); err != nil {
		return err
	}
	if err := unix.Prlimit(victim.AgentPid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: room, Max: usual.Max}, nil); err != nil {
		return err
	}
	defer unix.Prlimit(victim.AgentPid, unix.RLIMIT_FSIZE, &usual, nil)
	if room == 0 {
		return r.awaitHoldup(ctx, victim.Node, "spool_disk")
	}
	// A backlog of several times the room must pass through it.
	if err := r.holdApplier(ctx, victim, 5, func() error { return nil }); err != nil {
		return err
	}
	if !r.migrating.Load() {
		_, err := r.AwaitFresh(ctx)
		return err
	}
	// A sync point's cut can lie behind a rewrite of a later one that is larger than the room. It then waits, and status must say why.
	now, err := trial.Ask[int64](ctx, r.Lab.Leaders(r.Primary())[0].Conninfo, "SELECT tidemark.clock()")
	if err != nil {
		return err
	}
	_, err = r.awaitStatus(ctx, "a fresh sync point, or spool_disk for "+victim.Node, func(s fleetStatus) bool {
		return r.Points.Newest().U >= now || slices.ContainsFunc(s.HoldingBack, func(h holdup) bool { return h.Node == victim.Node && h.Code == "spool_disk" })
	})
	return err
}

// holdApplier pauses a standby server for some seconds of load, so that its agent's spool fills.
func (r *Run) holdApplier(ctx context.Context, victim rig.Server, seconds int, then func() error) error {
	if err := r.Lab.Pause(ctx, "server:"+victim.Name); err != nil {
		return err
	}
	for range seconds {
		if err := r.expectCommits(ctx); err != nil {
			return err
		}
	}
	return errors.Join(then(), r.Lab.Resume(ctx, "server:"+victim.Name))
}

func corruptSpool(ctx context.Context, r *Run) error {
	node := r.Random.IntN(len(r.Lab.Leaders(r.Standby())))
	victim, cutShort := r.Lab.Leaders(r.Standby())[node], r.faultCount()%2 == 1
	r.Fault("corrupt-spool", fmt.Sprintf("%s, cut short: %v", victim.Name, cutShort))
	spoil := func(path string) error {
		file, err := os.OpenFile(path, os.O_RDWR, 0)
		if err != nil {
			return err
		}
		defer file.Close()
		if cutShort {
			return file.Truncate(0)
		}
		// Which bytes are still to be read cannot be seen from outside, so the damage is all over.
		for at, b := int64(0), []byte{0}; err == nil; at += 1000 {
			if n, _ := file.ReadAt(b, at); n == 0 {
				break
			}
			b[0] ^= 1
			_, err = file.WriteAt(b, at)
		}
		return err
	}
	// A session that cannot open a connection to its paused server ends, and takes its spool along unread. Only then is the
	// damage done again.
	const damaged, disconnected = "it is damaged", "could not connect to server"
	for attempt, before := 1, r.timesSaid(victim, damaged); ; attempt++ {
		disconnects := r.timesSaid(victim, disconnected)
		if err := r.holdApplier(ctx, victim, 2, func() (err error) {
			for _, path := range r.spoolFiles(node) {
				err = errors.Join(err, spoil(path))
			}
			return err
		}); err != nil {
			return err
		}
		if err := trial.Until(ctx, trial.Patience, func(context.Context) error {
			if r.timesSaid(victim, damaged) > before || attempt < 4 && r.timesSaid(victim, disconnected) > disconnects {
				return nil
			}
			return fmt.Errorf("the agent of %s has not said %q", victim.Name, damaged)
		}); err != nil {
			return err
		}
		if r.timesSaid(victim, damaged) > before {
			return nil
		}
		if err := r.heal(ctx); err != nil {
			return err
		}
	}
}

func corruptFrames(ctx context.Context, r *Run) error {
	victim := r.Lab.Leaders(r.Standby())[r.Random.IntN(r.Layout.Nodes)]
	from, to := r.Primary()+"-"+victim.Node, r.Standby()+"-"+victim.Node
	r.Fault("corrupt-frame", from+" to "+to)
	// Under load nearly every flip hits compressed rows. On an idle node it hits the cuts and the frame's other fields.
	if r.faultCount()%2 == 0 {
		r.Load.SetRate(0)
		defer r.Load.SetRate(r.setup.Load.Rate)
	}
	if err := r.awaitComplaint(ctx, victim, "replication stopped", func() error { return r.Lab.Garble(ctx, from, to) }); err != nil {
		return err
	}
	r.Load.SetRate(r.setup.Load.Rate / 50)
	defer r.Load.SetRate(r.setup.Load.Rate)
	return r.Linger(ctx, time.Second, 3*time.Second)
}

func wrongTwin(ctx context.Context, r *Run) error {
	victim, primaries := r.Lab.Leaders(r.Standby())[0], r.Lab.Leaders(r.Primary())
	address := func(server rig.Server) []byte {
		agent, _ := r.Lab.Topology.Find(topology.Agent, server.Name)
		return []byte(agent.AddressFrom(r.Standby()))
	}
	path := r.Lab.SiteConfigPath(r.Standby())
	right, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	restartWith := func(text []byte) error {
		if err := errors.Join(os.WriteFile(path+".new", text, 0o644), os.Rename(path+".new", path)); err != nil {
			return err
		}
		return r.Lab.Restart(ctx, "agent:"+victim.Name)
	}
	a, b, between := address(primaries[0]), address(primaries[1]), []byte{0}
	r.Fault("wrong-twin", victim.Name+" to "+primaries[1].Name)
	return errors.Join(
		r.awaitComplaint(ctx, victim, "it is the wrong twin", func() error {
			return restartWith(bytes.ReplaceAll(bytes.ReplaceAll(bytes.ReplaceAll(right, a, between), b, a), between, b))
		}),
		r.awaitHoldup(ctx, victim.Node, "wrong_peer"),
		restartWith(right))
}
