package check

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func tamperScenarios() []Scenario {
	return []Scenario{{
		Name: "tamper", Summary: "a row changed on the standby stops publication when it is next touched, and status names its shard",
		Full: Extent{Faults: 6}, Short: Extent{Faults: 3},
		Play: repeat(tamper),
	}}
}

// tampering is a change to an account's row, and the change that takes it back.
type tampering struct{ do, undo string }

var tamperings = [...]tampering{
	{"balance = balance + 1", "balance = balance - 1"},      // a column that the next update overwrites
	{"holder = holder || 'x'", "holder = left(holder, -1)"}, // one that it leaves alone
	{"id = -id - 1", "id = -id - 1"},                        // the row cannot be found
}

func tamper(ctx context.Context, r *Run) error {
	change := tamperings[r.faultCount()%len(tamperings)]
	node := r.Random.IntN(r.Layout.Nodes)
	first, end := r.Layout.ShardsOf(node)
	number := first + r.Random.IntN(end-first)
	shard := payments.ShardName(number)
	account := r.Layout.FirstAccount(number) + 1 + r.Random.Int64N(int64(r.Layout.Accounts-1))
	behindItsBack := func(set string) error {
		return trial.Exec(ctx, r.Lab.Leaders(r.Standby())[node].AdminConninfo, "SET tidemark.internal = on",
			fmt.Sprintf("UPDATE %s.accounts SET %s WHERE id IN (%d, %d)", shard, set, account, -account-1))
	}
	defer r.HoldReads()()
	r.Fault("tamper", fmt.Sprintf("%s.accounts %d: %s", shard, account, change.do))
	if err := behindItsBack(change.do); err != nil {
		return err
	}
	touch, err := r.Load.Send(ctx, account, r.Layout.FirstAccount(number))
	if err != nil {
		return err
	}

	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		var status struct {
			HoldingBack json.RawMessage `json:"holding_back"`
		}
		err := r.Tidemark(ctx, r.Standby(), &status, "status")
		if strings.Contains(string(status.HoldingBack), shard) || r.Points.Newest().U >= touch.Timestamp {
			return nil
		}
		return fmt.Errorf("status does not name %s: holding_back is %s (%v)", shard, status.HoldingBack, err)
	}); err != nil {
		return err
	}
	// Long enough for the agent to try again: a retry must not get past the row either.
	if err := trial.Sleep(ctx, 3*time.Second); err != nil {
		return err
	}
	if newest := r.Points.Newest(); newest.U >= touch.Timestamp {
		return fmt.Errorf("sync point %d was published although it covers %s, which touched a row that was tampered with", newest.Number, &touch)
	}
	// Nor may it be read at D any longer, until it is right again.
	read := func(ctx context.Context) error {
		_, err := trial.Ask[int64](ctx, r.Lab.Leaders(r.Standby())[node].AdminConninfo,
			fmt.Sprintf("SELECT count(*) FROM tidemark.at(NULL::%s.accounts, $1) WHERE id = $2", shard), r.Points.Newest().D, account)
		return err
	}
	if err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		if err := read(ctx); err == nil || !strings.Contains(err.Error(), "quarantine") {
			return fmt.Errorf("%s.accounts is not in quarantine: a read at D ended with %v", shard, err)
		}
		return nil
	}); err != nil {
		return err
	}
	if err := behindItsBack(change.undo); err != nil {
		return err
	}
	return trial.Until(ctx, trial.Patience, read)
}
