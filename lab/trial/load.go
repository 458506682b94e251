package trial

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// Load is a running generator, with its connections and its record.
type Load struct {
	*payments.Generator
	bank   *payments.Bank
	record func(payments.Transfer)
	abort  context.CancelFunc
	lastID atomic.Int64 // of Send, which has one run of ids: there are too few runs to start one for each transfer
	// Finish stops the generator, and closes its connections and its record. It may be called again.
	Finish func() error
}

// StartLoad starts a generator on a lab. It records to a file, unless the path is empty.
func StartLoad(ctx context.Context, lab *rig.Lab, load payments.Load, recordPath string) (*Load, error) {
	// A transfer across nodes holds a connection to each, and a quarter of the workers send those.
	fleet, err := openFleet(ctx, lab, load, load.Workers*3/2+1)
	if err != nil {
		return nil, err
	}
	l := &Load{record: func(payments.Transfer) {}}
	l.lastID.Store(payments.FreshID())
	closeRecord := func() error { return nil }
	if l.bank, err = payments.OpenBank(ctx, load.Layout, fleet); err == nil && recordPath != "" {
		var recorder *payments.Recorder
		recorder, err = payments.NewRecorder(recordPath)
		l.record, closeRecord = recorder.Add, recorder.Close
	}
	if err != nil {
		fleet.Close()
		return nil, err
	}
	ctx, l.abort = context.WithCancel(ctx)
	l.Generator = payments.Start(ctx, l.bank, load, l.record)
	l.Finish = sync.OnceValue(func() error {
		l.Stop()
		l.abort()
		fleet.Close()
		return closeRecord()
	})
	return l, nil
}

// Abort is Finish without the wait for transfers in flight, whose outcome may then be unknown.
func (l *Load) Abort() error {
	l.abort()
	return l.Finish()
}

// Send commits one transfer of the caller's choice, between two accounts that started on one node, and records it.
func (l *Load) Send(ctx context.Context, debit, credit int64) (payments.Transfer, error) {
	t := payments.Transfer{ID: l.lastID.Add(1), Debit: debit, Credit: credit, Amount: 1, Due: Now()}
	err := l.bank.Commit(ctx, &t)
	l.record(t)
	return t, err
}

func openFleet(ctx context.Context, lab *rig.Lab, load payments.Load, connections int) (payments.Fleet, error) {
	if load.Unreplicated {
		return payments.OpenUnreplicated(ctx, load.Layout, addresses(lab.Leaders(topology.East)), connections)
	}
	if lab.Mode() != rig.Replicated {
		return payments.OpenPlain(ctx, load.Layout, addresses(lab.Leaders(topology.East)), connections)
	}
	servers := slices.DeleteFunc(lab.Servers(), func(s rig.Server) bool { return load.Cluster != "" && s.Cluster != load.Cluster })
	return payments.OpenClient(addresses(servers), connections, load)
}

// planOnce spares each connection from planning each of its statements five times before it settles on a plan.
const planOnce = " plan_cache_mode=force_generic_plan"

func addresses(servers []rig.Server) []payments.Server {
	var addresses []payments.Server
	for _, s := range servers {
		addresses = append(addresses, payments.Server{Name: s.Name, Cluster: s.Cluster, Node: s.Node, Conninfo: s.Conninfo + planOnce})
	}
	return addresses
}

// StartLoad starts a generator on the trial's data. There may be several.
func (t *Trial) StartLoad(ctx context.Context, load payments.Load) (*Load, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	load.Layout, load.Seed = t.Layout, uint64(len(t.loads))
	l, err := StartLoad(ctx, t.Lab, load, t.Record.TransfersPath(fmt.Sprint("load-", len(t.loads))))
	if err == nil {
		t.loads = append(t.loads, l)
	}
	return l, err
}

// Loads lists the generators that were started.
func (t *Trial) Loads() []*Load {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.Clone(t.loads)
}

// StopLoads finishes every generator.
func (t *Trial) StopLoads() error {
	var failures []error
	for _, load := range t.Loads() {
		failures = append(failures, load.Finish())
	}
	return errors.Join(failures...)
}
