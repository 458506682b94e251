package check

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

const (
	// adviceSettles is how long status must give the same advice before the operator takes it. Just after a mend it
	// still describes the harm.
	adviceSettles = 10 * time.Second
	// commandTimeout ends a command that waits for something which only another command can bring about.
	commandTimeout = 45 * time.Second
	// recoveryTimeout bounds the whole way back to a healthy fleet, which may take a rebuild, a failover, a rejoin and a copy.
	recoveryTimeout = 5 * time.Minute
	// maxRefusals bounds how many hints in a row the operator follows for one command.
	maxRefusals = 3
)

var (
	// quotedCommand finds the commands that change something, where a hint quotes them.
	quotedCommand = regexp.MustCompile(`"tidemark ((?:failover|rejoin|rebuild|recopy|unfence|init)\b[^"]*)"`)
	loneWitness   = regexp.MustCompile(`--believe ([\w-]+)`)
	consentFlag   = regexp.MustCompile(`--(accept-loss|discard-unreported)\b`)
)

// operator is a person on call who knows nothing of the faults. They run a command only if status quotes it, and give
// their consent only when a command asks for it. So a state from which Tidemark names no way out fails the run.
type operator struct {
	*Run

	lock sync.Mutex
	// pending is the handoff that has been asked for and is not known to have ended. A command that fails may leave
	// one under way, which a coordinator then finishes.
	pending *oracle.Handoff
	// unjoined is the failover whose old primary has not rejoined.
	unjoined *oracle.Handoff
	// logLost says that a primary has lost some of its log since the last rejoin, whose report may then be incomplete.
	logLost bool
	// securedLost says that etcd has lost the secured watermark, so that a failover cannot know that it falls short.
	securedLost bool
}

// note changes what the operator's record says, under its lock.
func (o *operator) note(change func()) {
	o.lock.Lock()
	defer o.lock.Unlock()
	change()
}

// idle reports whether the primary is sure to be the one that the last handoff named.
func (o *operator) idle() bool {
	o.lock.Lock()
	defer o.lock.Unlock()
	return o.pending == nil
}

// restoreService follows the advice of status until the primary takes writes and sync points are fresh. The lab must
// have been mended.
func (o *operator) restoreService(ctx context.Context) error {
	var advice []string
	var since time.Time
	err := trial.Until(ctx, recoveryTimeout, func(ctx context.Context) error {
		var told advisory
		status, err := o.Status(ctx, topology.Witness, &told)
		if err != nil {
			return err
		}
		if err := o.learnOfHandoff(ctx, status); err != nil {
			return err
		}
		if status.Verdict == "healthy" || status.Verdict == "degraded" && told.command() == nil {
			o.note(func() {
				o.pending = nil // it was refused or aborted
				o.securedLost = false
			})
			return nil
		}
		if command := told.command(); !slices.Equal(command, advice) {
			advice = command
			since = time.Now()
		}
		if advice != nil && (time.Since(since) > adviceSettles || advice[0] == "rejoin") {
			o.Logf("status is %q, and advises: tidemark %s", status.Verdict, strings.Join(advice, " "))
			o.count("advised_"+advice[0], 1)
			err = o.follow(ctx, advice)
			advice = nil
		}
		return errors.Join(fmt.Errorf("status is %q: %+v", status.Verdict, told), err, trial.Sleep(ctx, 300*time.Millisecond))
	})
	if err != nil {
		return fmt.Errorf("following status did not lead to a healthy fleet within %v: %w", recoveryTimeout, err)
	}
	_, err = o.AwaitFresh(ctx)
	return err
}

// advisory is the part of a status that is written for people.
type advisory struct {
	Summary     string
	HoldingBack []struct{ Code, Cause, Hint string } `json:"holding_back"`
	Warnings    []struct{ Code, Hint string }
}

// command is the first that the status quotes, or nil.
func (a advisory) command() []string {
	text := a.Summary
	for _, holdup := range a.HoldingBack {
		text += holdup.Hint
	}
	for _, warning := range a.Warnings {
		text += warning.Hint
	}
	return firstQuoted(text)
}

func firstQuoted(text string) []string {
	for _, match := range quotedCommand.FindAllStringSubmatch(text, -1) {
		if args := strings.Fields(match[1]); !slices.Contains(args, "--dry-run") && !slices.Contains(args, "--wait") {
			return args
		}
	}
	return nil
}

func (o *operator) follow(ctx context.Context, args []string) error {
	switch args[0] {
	case "failover":
		return o.handOver(ctx, args...)
	case "rejoin":
		return o.rejoin(ctx, args)
	case "rebuild":
		return o.rebuild(ctx, args[1:])
	}
	var told json.RawMessage
	_, err := o.insist(ctx, topology.Witness, &told, args)
	return err
}

// rebuild believes a node that alone knows of a handoff, if the command asks. A pair of harms can leave one so, and nobody
// forges records here.
func (o *operator) rebuild(ctx context.Context, flags []string) error {
	err := o.TryRebuild(ctx, topology.Witness, flags...)
	lone := loneWitness.FindStringSubmatch(fmt.Sprint(err))
	if lone == nil {
		return err
	}
	o.Logf("%v", err)
	return o.TryRebuild(ctx, topology.Witness, append(flags, "--believe", lone[1])...)
}

// insist runs a command. If that is refused, it runs it again in the form that the hint quotes, or with the consent
// that the hint asks for. It gives the form that it ran last.
func (o *operator) insist(ctx context.Context, site string, told any, args []string) ([]string, error) {
	for refusals := 0; ; refusals++ {
		bounded, cancel := context.WithTimeout(ctx, commandTimeout)
		err := o.Tidemark(bounded, site, told, append(slices.Clone(args), "--yes")...)
		cancel()
		if err == nil {
			return args, nil
		}
		o.Logf("%v", err)
		_, hint, _ := strings.Cut(err.Error(), "error:  ") // with its detail, and without what the command printed before
		next := firstQuoted(hint)
		if next == nil || next[0] != args[0] || len(next) <= len(args) {
			next = slices.Clone(args)
		}
		if flag := consentFlag.FindString(hint); flag != "" && !slices.Contains(next, flag) {
			next = append(next, flag)
		}
		if slices.Equal(next, args) || refusals == maxRefusals {
			return args, err
		}
		args = next
	}
}

// handOver runs a switchover or a failover, which must name its side with --to, and tells the oracle of the outcome.
func (o *operator) handOver(ctx context.Context, args ...string) error {
	to := o.Standby()
	if i := slices.Index(args, "--to"); i >= 0 {
		to = args[i+1]
	}
	o.note(func() {
		if o.pending == nil {
			o.pending = &oracle.Handoff{Planned: true, Started: trial.Now()}
		}
		o.pending.Planned = o.pending.Planned && args[0] == "switchover"
	})
	var told struct {
		Primary      string
		Epoch, Point int64
		Fork         int64
		Course       string
	}
	ran, err := o.insist(ctx, to, &told, args)
	keptAll := err == nil && o.claimsAllSecured(ctx, oracle.Handoff{Primary: told.Primary, Epoch: told.Epoch})
	o.note(func() {
		if o.pending == nil { // another command has reported the same handoff
			return
		}
		o.pending.Accepted = o.pending.Accepted || o.securedLost || slices.Contains(ran, "--accept-loss")
		if err == nil && (told.Primary != o.Primary() || told.Course == "again" && told.Epoch > o.Reign().Epoch) {
			o.pending.Accepted = o.pending.Accepted && (o.securedLost || !keptAll)
			o.pending.Fork, o.pending.Back = told.Fork, told.Course == "back"
			o.record(told.Primary, told.Epoch, told.Point)
		}
	})
	return err
}

// record needs the lock.
func (o *operator) record(primary string, epoch, point int64) {
	handoff := *o.pending
	handoff.Primary = primary
	handoff.Epoch = epoch
	handoff.Point = point
	handoff.Finished = trial.Now()
	o.AddHandoff(handoff)
	o.Logf("%s is the primary in epoch %d, from sync point %d", primary, epoch, point)
	o.pending = nil
	o.securedLost = false
	if !handoff.Planned {
		o.unjoined = &handoff
	}
}

// learnOfHandoff records a handoff that ended after its command had failed. The same command, run again, reports it.
func (o *operator) learnOfHandoff(ctx context.Context, status oracle.Status) error {
	if status.Hearsay || status.Primary != o.Standby() || status.Epoch <= o.Reign().Epoch {
		return nil
	}
	var command string
	o.note(func() {
		if o.pending != nil {
			command = map[bool]string{true: "switchover", false: "failover"}[o.pending.Planned]
		}
	})
	if command == "" {
		return fmt.Errorf("%s is the primary in epoch %d, and nobody asked for that", status.Primary, status.Epoch)
	}
	if err := o.handOver(ctx, command, "--to", status.Primary); err != nil {
		o.Logf("the handoff has not ended") // status may have advice on that
	}
	return nil
}

// rejoin has the oracle judge the report, unless a lost disk or slot has made it incomplete.
func (o *operator) rejoin(ctx context.Context, args []string) error {
	var told struct {
		Lost int `json:"lost_transactions"`
	}
	report := fmt.Sprintf("%s/lost-writes-%d.json", o.Record, o.Reign().Epoch)
	ran, err := o.insist(ctx, o.Primary(), &told, append(args, "--lost-writes", report))
	if err != nil {
		return err
	}
	var failover *oracle.Handoff
	o.note(func() {
		if !o.logLost && !slices.Contains(ran, "--discard-unreported") {
			failover = o.unjoined
		}
		o.unjoined = nil
		o.logLost = false
	})
	if failover == nil {
		return nil
	}
	return o.AddLosses(*failover, told.Lost, report)
}
