// Package check runs faults against a lab under load, and judges the record by Tidemark's promises.
//
// The frame starts the lab and the load, reads the standby at one sync point after another, lets a Scenario do its harm,
// heals, and hands the record to the oracle. To add a scenario, write a file with a function that returns its family,
// and name that function in Scenarios. To add a fault to the random draw, name it in Faults.
package check

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// Scenario is one story of what can go wrong.
type Scenario struct {
	Name    string
	Summary string
	// Full is how far it goes by default, and Short how far it goes in the tests.
	Full, Short Extent
	// TwoVersions says that it needs a second build, from "make build NEWER_PG_CONFIG=...".
	TwoVersions bool
	// Setup, if there is one, changes the usual lab and load.
	Setup func(*Setup)
	// Play does the harm, usually in a loop on Run.More. It may leave processes dead or paused and the link cut, but the
	// clusters must be able to replicate once those are mended. An error counts as a violation.
	Play func(context.Context, *Run) error
}

// Extent is how far a scenario goes: until all of these are reached.
type Extent struct {
	For    time.Duration
	Faults int
	Points int   // read row for row
	Bytes  int64 // for a scenario that writes one large thing
}

// Setup is the lab and the load of a scenario.
type Setup struct {
	// MustTry, if set, is one of the oracle's counts of what was tried. A run in which it is zero fails, unless it is the short
	// form: that has one attempt, and whether it meets a window of a second depends on how busy the machine is.
	MustTry string

	Lab    rig.Options // its size comes from Layout
	Layout payments.Layout
	Load   payments.Load
	// Audit adds the probes, the landings and the checksums. The scenario must then never need a cluster to be quiet.
	Audit bool
	// Feed has the change feed followed throughout, and judged.
	Feed   bool
	Extent Extent // that will be played
}

// Scenarios lists them all. The first is the default.
func Scenarios() []Scenario {
	return slices.Concat(
		randomScenarios(),
		pairScenarios(),
		steadyScenarios(),
		killScenarios(),
		laggardScenarios(),
		ticketScenarios(),
		bulkScenarios(),
		largeScenarios(),
		damageScenarios(),
		tamperScenarios(),
		copyScenarios(),
		overflowScenarios(),
		handoffScenarios(),
		maxLossScenarios(),
		hookScenarios(),
		holdScenarios(),
		readinessScenarios(),
		automaticScenarios(),
		roleScenarios(),
		disasterScenarios(),
		catchUpScenarios(),
		machineScenarios(),
		leaseScenarios(),
		slownessScenarios(),
		clockScenarios(),
		overlapScenarios(),
		migrationScenarios(),
		choreScenarios(),
		spareScenarios(),
		leaderScenarios(),
		soloScenarios(),
		patroniScenarios(),
		diskScenarios(),
		partnerScenarios(),
		successionScenarios(),
		majorScenarios(),
		enrolmentScenarios(),
		settingScenarios(),
		rebuildScenarios(),
		reshardScenarios(),
		stormScenarios(),
		restoreScenarios(),
		instantScenarios(),
		certificateScenarios(),
		secretScenarios(),
	)
}

// Fault is one thing that the random scenario can do.
type Fault struct {
	Name   string
	Weight int
	// Inject does harm to a lab that may have been harmed already. It calls Run.Fault, and need not heal.
	Inject func(context.Context, *Run) error
	// Alone says that Inject needs a healthy lab.
	Alone bool
}

// Faults lists what the random scenario draws from.
func Faults() []Fault {
	return slices.Concat(
		killFaults(),
		outageFaults(),
		overlapFaults(),
		linkFaults(),
		handoffFaults(),
	)
}

// repeat gives a scenario that does one thing again and again, and lets the lab recover in between.
func repeat(inject func(context.Context, *Run) error) func(context.Context, *Run) error {
	return func(ctx context.Context, r *Run) error {
		for r.More() {
			if err := r.Linger(ctx, time.Second, 3*time.Second); err != nil {
				return err
			}
			if err := inject(ctx, r); err != nil {
				return err
			}
			if err := r.Recover(ctx); err != nil {
				return err
			}
		}
		return nil
	}
}
