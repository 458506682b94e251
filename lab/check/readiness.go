package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func readinessScenarios() []Scenario {
	return []Scenario{{
		Name: "objections", Summary: "the standby is spoiled at random, and status and a dry run must foretell what the failover then does",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 1},
		Setup: func(s *Setup) { fewShards(s); withReplicas(s) },
		Play:  repeat(foretoldFailover),
	}}
}

// spoiler gives a failover one reason to be refused.
type spoiler struct {
	name, flag string
	// spoil gives what takes the reason away again, after the failover.
	spoil func(context.Context, *Run) (mend func(context.Context) error, err error)
}

// withSchema has the primary create something in a schema of its own, which the new primary drops.
func withSchema(name, objects string) func(context.Context, *Run) (func(context.Context) error, error) {
	return func(ctx context.Context, r *Run) (func(context.Context) error, error) {
		node := r.pickLeader(r.Primary()).Node
		run := func(ctx context.Context, sql string) error {
			leaders := r.Lab.Leaders(r.Primary())
			return trial.Exec(ctx, leaders[slices.IndexFunc(leaders, func(s rig.Server) bool { return s.Node == node })].Conninfo, sql)
		}
		mend := func(ctx context.Context) error { return run(ctx, "DROP SCHEMA "+name+" CASCADE") }
		return mend, run(ctx, fmt.Sprintf("CREATE SCHEMA %[1]s; CREATE SEQUENCE %[1]s.s; ", name)+objects)
	}
}

var spoilers = []spoiler{
	{"a function hides its use of a sequence", "--accept-short-gaps", withSchema("hidden",
		`CREATE FUNCTION hidden.receipt() RETURNS text LANGUAGE plpgsql AS $$DECLARE n bigint := nextval('hidden.s'); BEGIN RETURN n; END$$`)},
	{"a default cannot be tried out", "--accept-short-gaps", withSchema("failing",
		`CREATE TABLE failing.t (n text DEFAULT current_setting('app.prefix') || nextval('failing.s'))`)},
	{"a default can be tried out", "", withSchema("tried",
		`CREATE TABLE tried.t (n text DEFAULT lpad(nextval('tried.s')::text, 6, '0'))`)},
}

// foretold is what status, a dry run and a refusal have in common.
type foretold struct {
	Ready      bool `json:"failover_ready"`
	Objections []struct{ Code, Flag string }
}

// flags has an empty one for an objection that no consent overrules.
func (f foretold) flags() (flags []string) {
	for _, o := range f.Objections {
		flags = append(flags, o.Flag)
	}
	slices.Sort(flags)
	return slices.Compact(flags)
}

// dryRun fills in the plan of a failover to the standby. That it would be refused is an answer, and no error.
func (r *Run) dryRun(ctx context.Context, plan any) (refused bool, err error) {
	err = r.Tidemark(ctx, r.Standby(), plan, "failover", "--dry-run", "--to", r.Standby())
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() == 4 && strings.Contains(err.Error(), `"objections":[`) {
		return true, nil
	}
	return false, err
}

// planFailover is dryRun for a scenario that reads the plan. Only the objections that its faults can cause are no error.
func (r *Run) planFailover(ctx context.Context, plan any) error {
	var text json.RawMessage
	if _, err := r.dryRun(ctx, &text); err != nil {
		return err
	}
	var told struct {
		Objections []struct{ Code, Reason string }
	}
	if err := json.Unmarshal(text, &told); err != nil {
		return err
	}
	for _, o := range told.Objections {
		if !slices.Contains([]string{"loss", "short_gaps", "no_replica", "uncovered_copy", "no_base_snapshot"}, o.Code) {
			return fmt.Errorf("a dry run objects: %s", o.Reason)
		}
	}
	return json.Unmarshal(text, plan)
}

// awaitForetold waits until status says something of a failover. The agents take a few seconds to notice a change.
func (r *Run) awaitForetold(ctx context.Context, what string, says func(foretold) bool) (status foretold, err error) {
	err = trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		status = foretold{}
		err := r.Tidemark(ctx, r.Standby(), &status, "status")
		if err == nil && !says(status) {
			err = fmt.Errorf("status should %s, and says %+v", what, status)
		}
		return err
	})
	return status, err
}

func (r *Run) awaitReadiness(ctx context.Context, ready bool) error {
	_, err := r.awaitForetold(ctx, fmt.Sprint("have failover_ready ", ready), func(f foretold) bool { return f.Ready == ready })
	return err
}

// awaitNoObjectionLeft is for a lab that has recovered. No fault may leave an objection behind. Only a random migration may, by making a
// sequence whose room is not known.
func (r *Run) awaitNoObjectionLeft(ctx context.Context) (ready bool, err error) {
	status, err := r.awaitForetold(ctx, "be ready for a failover", func(f foretold) bool {
		return f.Ready || len(f.Objections) == 1 && f.Objections[0].Code == "short_gaps"
	})
	return status.Ready, err
}

// expectForetold waits until status names just these flags, which takes a look in the background. A dry run must then agree at once.
func (r *Run) expectForetold(ctx context.Context, flags []string) error {
	if _, err := r.awaitForetold(ctx, fmt.Sprintf("name %q", flags), func(f foretold) bool {
		return slices.Equal(f.flags(), flags) && f.Ready == (len(flags) == 0)
	}); err != nil {
		return err
	}
	var plan foretold
	refused, err := r.dryRun(ctx, &plan)
	if err == nil && (!slices.Equal(plan.flags(), flags) || refused != (len(flags) > 0)) {
		err = fmt.Errorf("status has named %q, but a dry run says %+v, and is refused: %t", flags, plan, refused)
	}
	return err
}

func tryOnce(ctx context.Context, try func(context.Context) error) error { return try(ctx) }

// withForetoldLoss makes the loss of a region stricter. Status has said that a failover is ready, so the first try must succeed, with no flag.
func withForetoldLoss(faults []Fault) []Fault {
	faults[slices.IndexFunc(faults, func(f Fault) bool { return f.Name == "failover" })].Inject = func(ctx context.Context, r *Run) error {
		ready, err := r.awaitNoObjectionLeft(ctx)
		if err != nil {
			return err
		}
		if !ready || r.migrating.Load() { // status cannot foretell the next statement
			return regionLoss(ctx, r)
		}
		return r.loseRegion(ctx, tryOnce)
	}
	return faults
}

func foretoldFailover(ctx context.Context, r *Run) error {
	var flags []string
	var mends []func(context.Context) error
	if err := r.expectForetold(ctx, flags); err != nil {
		return err
	}
	for _, s := range spoilers {
		if r.Random.IntN(2) == 0 {
			continue
		}
		r.Logf("%s", s.name)
		mend, err := s.spoil(ctx, r)
		if err != nil {
			return err
		}
		if mends = append(mends, mend); s.flag != "" {
			flags = []string{s.flag}
		}
	}
	if _, err := r.AwaitFresh(ctx); err != nil {
		return err
	}
	if err := r.expectForetold(ctx, flags); err != nil {
		return err
	}
	r.Fault("failover", "from "+r.Primary())
	if err := r.Lab.Kill(ctx, r.Primary()); err != nil {
		return err
	}
	if err := r.expectLoneLeaderRefused(ctx, flags); err != nil {
		return err
	}
	if err := r.expectForetold(ctx, flags); err != nil {
		return err
	}
	// The first try must succeed, with just the flags that were named.
	failover, err := r.handoffBy(ctx, tryOnce, r.Standby(), "failover", flags...)
	if err != nil {
		return err
	}
	for _, mend := range mends {
		if err := mend(ctx); err != nil {
			return err
		}
	}
	return r.Rejoin(ctx, failover)
}

// expectLoneLeaderRefused takes a replica from the standby for a while. The failover must name that along with the other flags, and be refused
// if any one of them is left out.
func (r *Run) expectLoneLeaderRefused(ctx context.Context, others []string) error {
	leader := r.pickLeader(r.Standby())
	var replicas []string
	for _, server := range r.Lab.Servers() {
		if server.Cluster == leader.Cluster && server.Node == leader.Node && server.Name != leader.Name {
			replicas = append(replicas, "server:"+server.Name)
		}
	}
	if err := r.Lab.Kill(ctx, replicas...); err != nil {
		return err
	}
	flags := append([]string{"--accept-closed-nodes"}, others...)
	if err := r.expectForetold(ctx, flags); err != nil {
		return err
	}
	for i, flag := range flags {
		if err := r.expectRefusal(ctx, flag, slices.Concat([]string{"failover", "--yes", "--to", r.Standby(), "--deadline", "6s"}, flags[:i], flags[i+1:])...); err != nil {
			return err
		}
	}
	return r.Lab.Start(ctx, replicas...)
}
