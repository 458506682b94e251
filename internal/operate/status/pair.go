package status

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/archiver"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/lease"
	"github.com/tidemark-db/tidemark/internal/operate/probe"
	"github.com/tidemark-db/tidemark/internal/pace"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/standby/apply"
	"github.com/tidemark-db/tidemark/internal/standby/session"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	codeCopying     = "copying"
	codeLockWait    = "lock_wait"
	codePublishSlow = "publish_slow"
	// hotShare is the part of a slow batch from which one shard takes the blame for it.
	hotShare = 0.4
)

// pair is the two leaders of one node.
//
// The barrier makes every node wait for the slowest, so how far a node has applied says nothing about who that is. A
// node is at fault only if it has not received what it should have, or is still busy with a batch.
type pair struct {
	name             fleet.NodeName
	primary, standby side
	late             time.Duration
}

type side struct {
	server fleet.ServerName
	Answer
	// replicas are the node's other servers.
	replicas []string
}

func (s side) database() *wire.Database { return s.Status.GetDatabase() }

// behind is how old a timestamp was when this side answered.
func (s side) behind(ts int64) time.Duration { return max(0, s.At.Sub(fleet.Timestamp(ts).Time())) }

func millis(n int64) time.Duration { return time.Duration(n) * time.Millisecond }

func (p pair) progress() *wire.Applying { return p.standby.Status.GetApplying() }

// receiveLag is 0 while the spool is full: the node then has more than it can use.
func (p pair) receiveLag() time.Duration {
	if a := p.progress(); a.GetReceived() != 0 && !a.GetSpoolFull() {
		return p.standby.behind(a.Received)
	}
	return 0
}

func (p pair) batchTime() time.Duration {
	return millis(max(p.progress().GetBatchMs(), p.progress().GetLastBatchMs()))
}

// shards asks the twin too, so that they can be named when their own node is down.
func (p pair) shards() []string {
	if shards := p.primary.database().GetShards(); len(shards) > 0 {
		return shards
	}
	return append([]string{}, p.standby.database().GetShards()...)
}

func (p pair) holdup(at side, stage Stage, code, cause, hint string, shards ...string) Holdup {
	h := Holdup{Node: p.name, Server: string(at.server), Stage: stage, Code: code, Cause: cause, Hint: hint}
	if h.Shards = slices.DeleteFunc(slices.Clone(shards), func(s string) bool { return s == "" }); len(h.Shards) > 0 {
		h.Pinpointed = true
	} else {
		h.Shards = p.shards()
	}
	return h
}

func (p pair) failed(at side, stage Stage, f *wire.Failure) Holdup {
	h := p.holdup(at, stage, cmp.Or(f.Code, "failing"), oneLine(f.Fact),
		cmp.Or(f.Hint, "Read the agent's log. It keeps trying."), f.Shard)
	if f.Shard != "" && f.Table != "" {
		h.Table = f.Shard + "." + f.Table
	}
	return h
}

// down says why one side cannot work at all.
func (p pair) down(s side, agentStage, serverStage Stage) (Holdup, bool) {
	switch f := s.database().GetFailure(); {
	case s.Err != nil:
		return p.holdup(s, agentStage, "agent_down", "the agent does not answer: "+Reason(s.Err),
			"Start or resume the agent, or mend the way to it. It goes on where it stopped."), true
	case f.GetCode() == string(problem.Unreachable):
		return p.holdup(s, serverStage, "server_down", "PostgreSQL does not answer its agent: "+Reason(errors.New(f.Fact)),
			"Look at that server and its log. If it is down or paused, start or resume it."), true
	case s.Status.GetDutyFailure().GetCode() == string(lease.OldDisk) || s.Status.GetDutyFailure().GetCode() == string(lease.Unconfirmed):
		// Its replica is ahead and cannot follow, so it lacks one too. The advice for that would replace the only disk that has the commits.
		return p.failed(s, serverStage, s.Status.DutyFailure), true
	case f.GetCode() == string(database.NotEnrolled) && s.Status.GetDutyFailure() != nil:
		return p.failed(s, serverStage, s.Status.DutyFailure), true // the agent knows why it has not enrolled the server
	case f != nil:
		return p.failed(s, serverStage, f), true
	case s.database().GetReplica():
		return p.holdup(s, serverStage, "no_leader", "every server of the node is a replica", "Promote one."), true
	case s.Status.GetDutyFailure() != nil:
		return p.failed(s, agentStage, s.Status.DutyFailure), true
	}
	return Holdup{}, false
}

// broken finds a fault of the node's own, which would stop it whatever the rest of the fleet did.
func (p pair) broken() (Holdup, bool) {
	a := p.progress()
	if f := a.GetFailure(); f.GetCode() == string(problem.Diverged) {
		h := p.failed(p.standby, StageApply, f)
		if f.Table != "" {
			h.Cause = fmt.Sprintf("table %s.%s differs from the primary", f.Shard, f.Table)
		}
		return h, true
	}
	if h, down := p.down(p.standby, StageApply, StageApply); down {
		return h, true
	}
	if f := a.GetFailure(); f.GetCode() == string(apply.SchemaChangeFailed) || f.GetCode() == string(apply.RowFailed) ||
		(f.GetCode() == string(session.NeedsRecopy) || f.GetCode() == string(archiver.Awaited)) && a.GetCopy() == nil {
		return p.failed(p.standby, StageApply, f), true
	}
	// A primary that we cannot reach, but that its twin still hears, holds nothing back.
	if h, down := p.down(p.primary, StageShip, StageMark); down && (a.GetStage() != string(session.Streaming) || p.receiveLag() > p.late/4 || p.primary.Err != nil && !p.heardLately()) {
		return h, true
	}
	// After a copy has failed, the primary puts off the next snapshot, and most of the time is spent waiting for it.
	if f := a.GetFailure(); a.GetCopy().GetStage() == "snapshot" && f.GetCode() == string(schema.DumpFailed) {
		return p.failed(p.standby, StageCopy, f), true
	}
	if h, waits := p.copyWaits(a.GetCopy()); waits {
		return h, true
	}
	if c := a.GetCopy(); c != nil && (c.Stage != "" || a.GetFailure() == nil) {
		cause := p.copy().After(fmt.Sprintf("copying: %s, %d%%", cmp.Or(c.Stage, "starting"), p.copy().Percent()))
		if c.Reason != "" {
			cause += " (" + c.Reason + ")"
		}
		hint := `Wait. "tidemark init --wait" shows the progress.`
		if f := c.GetLastFailure(); f != nil {
			cause += "; the last attempt failed: " + oneLine(f.Fact)
			hint = cmp.Or(f.Hint, "The agent is trying again. If the copy does not get further, remove the cause of that failure. The agent's log has more.")
		}
		return p.holdup(p.standby, StageCopy, codeCopying, cause, hint), true
	}
	return Holdup{}, false
}

// heardLately is false for a twin that fell silent just before the survey, and has kept it waiting since.
func (p pair) heardLately() bool {
	return millis(p.progress().GetSilentMs()) < p.late/2 && p.primary.At.Sub(p.standby.At) < p.late
}

// slow finds what keeps a node that is up from keeping up.
func (p pair) slow() (Holdup, bool) {
	a := p.progress()
	switch stage := session.Stage(a.GetStage()); {
	case p.standby.database().GetBlocker() != nil || millis(a.GetBatchMs()) > p.late/2 && p.receiveLag() < p.late/2:
		return p.applying(), true
	case a.GetFailure() != nil && !p.passing(a.Failure):
		return p.failed(p.standby, StageApply, a.Failure), true
	case stage != session.Streaming && p.standby.database().GetLacksReplica():
		return p.lacksReplica(p.standby, StageApply), true
	case stage == session.Settling:
		return p.holdup(p.standby, StageApply, "settling", "it is returning to the last sync point after a restart; "+lastErrors(p.standby),
			"That takes about as long as it took to apply what lies beyond that point."), true
	case stage == session.FindingCoordinator:
		return p.holdup(p.standby, StagePublish, "not_attending", unexplained("the agent has not joined the coordinator", p.standby),
			"Read the agent's log and the coordinator's."), true
	case stage != session.Streaming || p.receiveLag() > p.late/2:
		return p.upstream(), true
	}
	return Holdup{}, false
}

// passing reports whether a session ended over something that its present state explains better.
func (pair) passing(f *wire.Failure) bool {
	if f.Code == "" {
		return !strings.Contains(f.Fact, "SQLSTATE") && !strings.Contains(f.Fact, "no space left")
	}
	return f.Code == string(problem.Unreachable) || f.Code == string(problem.Superseded)
}

func (p pair) applying() Holdup {
	a := p.progress()
	if b := p.standby.database().GetBlocker(); b != nil {
		return p.holdup(p.standby, StageApply, codeLockWait,
			fmt.Sprintf("apply has waited %s for a lock on %s, held by pid %d (%s)", span(millis(b.AgeMs)), cmp.Or(b.Table, "a row"), b.Pid, b.Name),
			fmt.Sprintf("End that transaction on %s: SELECT pg_terminate_backend(%d).", p.standby.server, b.Pid), b.Shards...)
	}
	if s := p.standby.database().GetApplier(); s != nil && millis(s.AgeMs) > p.late {
		doing := "is running, and waits for nothing"
		if s.Name != "" {
			doing = "waits for " + s.Name
		}
		return p.holdup(p.standby, StageApply, "long_statement", fmt.Sprintf("one statement of the applier has taken %s so far; pid %d %s", span(millis(s.AgeMs)), s.Pid, doing),
			"Whether it will end is not known. pg_stat_activity shows the statement, and pg_stat_progress_create_index an index build.")
	}
	cause, hint := "a batch takes "+span(p.batchTime()), "If the age does not fall, look at the standby server's CPU and disk, and at agent.apply_workers."
	if w := a.GetWork(); w != nil && millis(w.EndedMs) <= p.batchTime() {
		return p.holdup(p.standby, StageApply, "long_statement", cause+", mostly for one statement of the primary's",
			"Wait. To keep sync points fresh next time, do such work in parts.")
	}
	if a.GetBusiestShare() >= hotShare && len(p.shards()) > 2 && a.GetBatchMs() <= 2*a.GetLastBatchMs() {
		return p.holdup(p.standby, StageApply, "hot_shard", fmt.Sprintf("%s, and %.0f%% of it is this shard's", cause, 100*a.BusiestShare), hint, a.BusiestShard)
	}
	return p.holdup(p.standby, StageApply, "apply_slow", unexplained(cause, p.standby), hint)
}

func (p pair) lacksReplica(s side, stage Stage) Holdup {
	cause := "commits are waiting for a synchronous replica"
	if stage == StageApply {
		cause = "a standby's commits have no synchronous replica"
	}
	if len(s.replicas) > 0 {
		cause += fmt.Sprintf(", and %s does not confirm them", strings.Join(s.replicas, " or "))
	}
	hint := "Start or resume a replica of this node. If it runs and cannot follow, its log says why: after a new or an old disk of its leader, it needs a new base backup. " +
		"Until then the node applies, but cannot open, be copied or take in a new epoch."
	if stage == StageMark {
		hint = probe.HintNoReplica + " Until then its shards commit nothing."
	}
	if stage == StageMark && s.Status.GetDutyFailure().GetCode() == string(lease.OldDisk) {
		hint = "This server has an old disk, so a replica may have the only copy of the last commits. Do not rewind it or make it anew: promote it."
	}
	return p.holdup(s, stage, string(probe.NoReplica), cause, hint)
}

// upstream follows the stream back to the first stage that is behind.
func (p pair) upstream() Holdup {
	a, db, shipping := p.progress(), p.primary.database(), p.primary.Status.GetShipping()
	lag := max(p.receiveLag(), p.late/2)
	marksAreLate := p.primary.behind(db.GetResolved()) > lag/2
	switch {
	case db.GetLacksReplica():
		return p.lacksReplica(p.primary, StageMark)
	case db.GetWriteStall() != "":
		return p.holdup(p.primary, StageMark, codeWriteStall, db.WriteStall, hintWriteStall)
	case marksAreLate && db.GetMarkStall() != "":
		return p.holdup(p.primary, StageMark, "mark_stall", db.MarkStall,
			"Look at that process on the server. A worker of Tidemark's that is ended with pg_terminate_backend starts again.")
	case marksAreLate && db.GetPrepared() != nil:
		return p.holdup(p.primary, StageMark, "prepared",
			fmt.Sprintf("transaction %s has been prepared for %s; %s", db.Prepared.Name, span(millis(db.Prepared.AgeMs)), lastErrors(p.primary)),
			"The agent ends it once its home node answers. End it by hand only if you know what the home did, or half of it may remain.", db.Prepared.Shards...)
	case marksAreLate && db.GetResolved() != 0 && db.GetResolved() < db.GetClock()-(lag/2).Microseconds():
		return p.holdup(p.primary, StageMark, "marks_late",
			unexplained("the server has logged no mark for "+span(p.primary.behind(db.Resolved)), p.primary), "Read the server's log.")
	case marksAreLate && db.GetResolved() != 0:
		return p.holdup(p.primary, StageMark, "clock_behind", "the server's clock is "+span(p.primary.behind(db.Resolved))+" behind this machine's",
			"Check NTP on both.")
	case shipping.GetFailure() != nil:
		return p.failed(p.primary, StageShip, shipping.Failure)
	case a.GetStage() != string(session.Streaming) || millis(a.GetSilentMs()) > lag/2:
		cause := fmt.Sprintf("both agents are up, but %s does not hear %s", p.standby.server, p.primary.server)
		return p.holdup(p.standby, StageLink, codeLinkDown, unexplained(cause, p.standby, p.primary),
			"See whether the first can reach the second's address, and read both agents' logs.")
	case p.primary.behind(shipping.GetShipped()) > lag/2:
		return p.holdup(p.primary, StageShip, "ship_behind", size(db.GetUndecodedWalBytes())+" of WAL is waiting to be decoded and sent; "+lastErrors(p.primary),
			"Ask again. If the amount does not fall, look at the WAL sender in pg_stat_activity, and at the link's bandwidth.")
	}
	return p.holdup(p.standby, StageLink, "link_slow", unexplained("changes take "+span(lag)+" to arrive after they are sent", p.standby),
		"Between the two lie the link, and the standby's agent with its spool.")
}

func (p pair) copy() *Copy {
	c := p.progress().GetCopy()
	if c == nil {
		return nil
	}
	return &Copy{c.Stage, c.Done, c.Total, c.Rows, c.Bytes, pace.Pace{BytesPerSecond: c.BytesPerS, LeftMillis: c.LeftMs}}
}

func (p pair) describe(r *Report) Node {
	db, a := p.primary.database(), p.progress()
	n := Node{
		Name: p.name, Primary: p.primary.server, Standby: p.standby.server, Shards: p.shards(), LeaseMillis: db.GetLeaseMs(),
		LagMillis: min(r.AgeMillis, (p.receiveLag() + p.batchTime()).Milliseconds()), Activity: cmp.Or(a.GetStage(), "unknown"),
		RetainedWALBytes: db.GetRetainedWalBytes(), SpoolBytes: a.GetSpoolBytes(), Copy: p.copy(), Release: p.standby.Status.GetRelease(),
	}
	n.Secured = fleet.Timestamp(a.GetSecured())
	if db != nil && (db.Failure == nil || db.Failure.Code == string(probe.TableLocked) && db.Epoch != 0) {
		n.Writable = &db.Writable
	}
	if slices.ContainsFunc(r.HoldingBack, func(h Holdup) bool { return h.Node == p.name }) {
		n.LagMillis = r.AgeMillis
	}
	return n
}
