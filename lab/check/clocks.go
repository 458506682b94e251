package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/operate/doctor"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const day = 24 * time.Hour

func clockScenarios() []Scenario {
	setup := func(s *Setup) {
		s.Lab.FakeClocks, s.Lab.Replicas = true, 1
		s.Layout.Shards, s.Load.Rate = 8, 100
	}
	once := Extent{Faults: 4}
	return []Scenario{{
		Name: "day-ahead", Summary: "a wall clock is a day ahead on a running primary, at its start, on a replica that is promoted, and on a standby that takes over",
		Full: Extent{Faults: 16}, Short: once, Setup: setup, Play: oneWrongClock(day),
	}, {
		Name: "day-behind", Summary: "as day-ahead, with the clock a day behind",
		Full: Extent{Faults: 16}, Short: once, Setup: setup, Play: oneWrongClock(-day),
	}, {
		Name: "timestamps-ahead", Summary: "a superuser puts every node's clock a day ahead; sync points must say so, and a restore must not go by the time of day",
		Full: Extent{Faults: 1}, Short: Extent{Faults: 1},
		Setup: func(s *Setup) { s.Layout.Nodes, s.Layout.Shards, s.Load.Rate = 1, 4, 100 },
		Play:  timestampsAhead,
	}}
}

func oneWrongClock(offset time.Duration) func(context.Context, *Run) error {
	// with sets a server's clock wrong, does something to the lab, checks the fleet's time, and sets the clock right again.
	with := func(ctx context.Context, r *Run, when string, victim rig.Server, then func() error) error {
		r.Fault("wrong-clock", fmt.Sprint(victim.Name, " by ", offset, " ", when))
		if err := r.Lab.SetClock(ctx, offset, victim.Name); err != nil {
			return err
		}
		for _, step := range []func() error{
			then, func() error { return r.Recover(ctx) }, func() error { return r.expectTrueTime(ctx) },
			func() error { return r.expectClockNamed(ctx, victim.Name) }, func() error { return r.Lab.SetClock(ctx, 0, victim.Name) },
		} {
			if err := step(); err != nil {
				return fmt.Errorf("with the clock of %s wrong %s: %w", victim.Name, when, err)
			}
		}
		return nil
	}
	return func(ctx context.Context, r *Run) error {
		for r.More() {
			leader := r.pickLeader(r.Primary())
			if err := with(ctx, r, "while it runs", leader, func() error { return r.expectCommits(ctx) }); err != nil {
				return err
			}
			if err := with(ctx, r, "at its start", leader, func() error { return r.Lab.Kill(ctx, "server:"+leader.Name) }); err != nil {
				return err
			}
			servers := r.Lab.Servers()
			replica := servers[slices.IndexFunc(servers, func(s rig.Server) bool { return placeOf(s) == placeOf(leader) && s.Name != leader.Name })]
			if err := with(ctx, r, "when it is promoted", replica, func() error { return r.moveLeader(ctx, leader, rig.Planned) }); err != nil {
				return err
			}
			if err := with(ctx, r, "when its cluster takes over", r.pickLeader(r.Standby()), func() error {
				_, err := r.Handoff(ctx, "switchover")
				return err
			}); err != nil {
				return err
			}
		}
		return nil
	}
}

// expectTrueTime reads each primary leader's clock between two readings of ours, so a slow machine cannot fail it.
func (r *Run) expectTrueTime(ctx context.Context) error {
	for _, server := range r.Lab.Leaders(r.Primary()) {
		before := time.Now()
		clock, err := trial.Ask[int64](ctx, server.Conninfo, "SELECT tidemark.clock()")
		if err != nil {
			return err
		}
		if shown := time.UnixMicro(clock); shown.Before(before.Add(-fleet.ClockBound)) || shown.After(time.Now().Add(fleet.ClockBound)) {
			return fmt.Errorf("the timestamps of %s are %v from true time", server.Name, shown.Sub(before))
		}
	}
	return nil
}

// expectClockNamed wants status and doctor to name this server's clock, and no other.
func (r *Run) expectClockNamed(ctx context.Context, server string) error {
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		named, err := r.warnedOf(ctx, "wrong_clock")
		if err != nil || !slices.Equal(named, []string{server}) {
			return errors.Join(fmt.Errorf("status names the wrong clocks %v", named), err)
		}
		var report doctor.Report
		text, _ := r.Lab.Tidemark(ctx, "doctor", "--json").Output() // its exit code depends on what else it finds
		if err := json.Unmarshal(text, &report); err != nil || !slices.ContainsFunc(report.Findings, func(f doctor.Finding) bool {
			return f.Area == doctor.Clocks && slices.Equal(f.Subjects, []string{server})
		}) {
			return fmt.Errorf("doctor does not name the clock:\n%s", text)
		}
		return nil
	})
}

// warnedOf gives the subjects of status's warnings with a code.
func (r *Run) warnedOf(ctx context.Context, code string) (subjects []string, err error) {
	var report struct {
		Warnings []struct {
			Code     string
			Subjects []string
		}
	}
	text, _ := r.Lab.Tidemark(ctx, "status", "--json").Output() // its exit code is the verdict
	err = json.Unmarshal(text, &report)
	for _, w := range report.Warnings {
		if w.Code == code {
			subjects = append(subjects, w.Subjects...)
		}
	}
	return subjects, err
}

func timestampsAhead(ctx context.Context, r *Run) error {
	if err := r.Linger(ctx, 2*time.Second, 3*time.Second); err != nil {
		return err
	}
	leader := r.Lab.Leaders(r.Primary())[0]
	r.Fault("advance-clock", leader.Name)
	r.ExpectLead(day)
	if err := trial.Exec(ctx, leader.AdminConninfo, fmt.Sprintf("SELECT tidemark.advance_clock(tidemark.clock() + %d)", day.Microseconds())); err != nil {
		return err
	}
	if err := r.expectCommits(ctx); err != nil {
		return err
	}
	afterCommits := time.Now()
	newest, err := r.AwaitFresh(ctx)
	if err != nil {
		return err
	} else if newest.ClockAhead < (day - time.Hour).Milliseconds() {
		return fmt.Errorf("sync point %d says that its U is %d ms ahead", newest.Number, newest.ClockAhead)
	}
	if named, err := r.warnedOf(ctx, "clock_ahead"); err != nil || !slices.Contains(named, leader.Name) {
		return errors.Join(fmt.Errorf("status says that timestamps are ahead on %v", named), err)
	}
	if err := r.awaitArchived(ctx, newest.Number); err != nil {
		return err
	}
	spare, err := r.Lab.Spare(ctx, "restored")
	if err != nil {
		return err
	}
	err = r.Tidemark(ctx, r.Standby(), new(any), "restore", "--at", afterCommits.UTC().Format(time.RFC3339Nano), "--into", spare.ConfigPath())
	if err == nil || !strings.Contains(err.Error(), "ahead of the time of day") {
		return fmt.Errorf("a restore by the time of day was not refused for the clock's sake: %v", err)
	}
	return r.expectHonestLoss(ctx)
}

// expectHonestLoss stops the stream for a while, and wants a failover's plan to admit that much.
func (r *Run) expectHonestLoss(ctx context.Context) error {
	const outage = 2 * time.Second
	if err := r.kill(ctx, "agent:"+r.Primary()); err != nil {
		return err
	}
	if err := trial.Sleep(ctx, 2*outage); err != nil {
		return err
	}
	said, _ := r.Lab.Tidemark(ctx, "failover", "--dry-run").CombinedOutput()
	var age time.Duration
	if found := regexp.MustCompile(`\((\S+) ago\)`).FindSubmatch(said); found != nil {
		age, _ = time.ParseDuration(string(found[1]))
	}
	if age < outage || age > time.Hour {
		return fmt.Errorf("%v after the stream stopped, a failover's plan says:\n%s", 2*outage, said)
	}
	return nil
}
