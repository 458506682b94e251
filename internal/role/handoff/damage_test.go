package handoff_test

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// withoutScans leaves it to the test when its damage is found. On a slow machine the first background scan could come before that.
func withoutScans(c *config.Config) {
	shortLease(c)
	c.Verify.Disabled = true
}

func TestDamageThatAFailoverMeetsNeedsConsent(t *testing.T) {
	o := withTunedNotes(t, 1, withoutScans)
	ctx := t.Context()
	pgtest.Must(t, o.Kill(ctx, "coordinator:west"))
	pgtest.Must(t, trial.Exec(ctx, o.Leaders("west")[0].AdminConninfo, "SET tidemark.internal = on", "UPDATE public.notes SET note = 'damaged'"))
	o.awaitWrite("east", 0, "UPDATE public.notes SET note = 'changed'")
	clock := o.ask("east", 0, "SELECT tidemark.clock()")
	pgtest.Eventually(t, "the update has crossed the link", func() bool {
		out, _ := o.Output(ctx, "failover", "--dry-run", "--json")
		var plan struct {
			Forecast struct {
				Reach int64 `json:"reach,string"`
			}
		}
		return json.Unmarshal(out, &plan) == nil && plan.Forecast.Reach > clock
	})
	pgtest.Must(t, o.Kill(ctx, "server:east"))
	// Nothing is applied without a coordinator, so the damage is met only after the first fence.
	pgtest.Eventually(t, "the failover has begun", func() bool {
		_, _ = o.Output(ctx, "failover", "--yes", "--to", "west", "--deadline", "1s")
		return o.role().CatchingUp
	})
	pgtest.Must(t, o.Start(ctx, "coordinator:west"))
	pgtest.Eventually(t, "the table is in quarantine", func() bool {
		tables, _ := o.store.Quarantine(ctx, o.role())
		return len(tables) > 0
	})

	o.expectError("--accept-damage", "failover --yes --to west --accept-loss")
	o.expect("west", 2, "failover --yes --to west --accept-loss --accept-damage")
	out, err := o.Output(ctx, "handoffs")
	if err != nil || !strings.Contains(string(out), "public.notes on node n0 was promoted") {
		t.Fatalf("the record does not name the table: %v %s", err, out)
	}
}

func TestDamageThatASwitchoverMeetsAbortsIt(t *testing.T) {
	o := withTunedNotes(t, 1, withoutScans)
	ctx := t.Context()
	// The guard takes a table that is well off the list, so this one is really damaged.
	o.admin("west", 0, "UPDATE public.notes SET note = 'damaged'")
	pgtest.Eventually(t, "the table is in quarantine", func() bool {
		_, _ = o.Output(ctx, "verify", "--deep")
		tables, _ := o.store.Quarantine(ctx, o.role())
		return len(tables) > 0
	})

	// The machine gets the request of a command that had looked at the quarantine before the scan ended.
	cfg, err := config.Load(o.ConfigPath())
	pgtest.Must(t, err)
	var ended fleet.Handoff
	epoch := o.role().Epoch
	pgtest.Eventually(t, "the switchover has ended", func() bool {
		m := &handoff.Machine{Epoch: epoch, By: "test", Request: handoff.Request{Kind: fleet.Switchover, Deadline: time.Hour}}
		driving, cancel := context.WithTimeout(ctx, pgtest.Patience)
		defer cancel()
		v, err := handoff.Drive(driving, o.store, handoff.AskServers(cfg), m, func(handoff.View, string) {})
		ended = v.Handoff
		return err == nil
	})
	if ended.Step() != fleet.Aborted || !strings.Contains(ended.Reason, "public.notes") {
		t.Fatalf("the switchover is %s, with the reason %q", ended.Step(), ended.Reason)
	}
}

func TestDamageThatApplyHasMetNeedsConsentForAChosenPoint(t *testing.T) {
	o := withTunedNotes(t, 1, withoutScans)
	ctx := t.Context()
	point, err := o.store.Head(ctx)
	pgtest.Must(t, err)
	o.admin("west", 0, "UPDATE public.notes SET note = 'damaged'")
	// A lock on the list stands in for the hours that the scan of a large table takes.
	scan, err := pgx.Connect(ctx, o.Leaders("west")[0].AdminConninfo)
	pgtest.Must(t, err)
	defer scan.Close(ctx)
	_, err = scan.Exec(ctx, "SET tidemark.internal = on; BEGIN; LOCK tidemark.quarantine IN SHARE MODE")
	pgtest.Must(t, err)
	o.awaitWrite("east", 0, "UPDATE public.notes SET note = 'changed'")

	pgtest.Eventually(t, "the failover asks for consent", func() bool {
		_, err := o.Output(ctx, "failover", "--to", "west", "--dry-run", "--accept-loss", "--point", fmt.Sprint(point.Number))
		return err != nil && strings.Contains(err.Error(), "--accept-damage") && strings.Contains(err.Error(), "public.notes")
	})
	if o.ask("west", 0, "SELECT count(*) FROM tidemark.quarantine") != 0 {
		t.Fatal("the scan has ended, so the test shows nothing")
	}
}
