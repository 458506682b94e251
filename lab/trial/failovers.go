package trial

import (
	"context"
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/lab/oracle"
)

// AwaitTakeover waits until the standby has become the primary with nobody's help, and adds that to the record. lost is a time before the
// primary was. It also gives how long after that every node took writes.
func (t *Trial) AwaitTakeover(ctx context.Context, lost int64) (failover oracle.Handoff, gap time.Duration, err error) {
	heir := t.Standby()
	for _, server := range t.Lab.Leaders(heir) {
		// Each stall of a busy machine starts the coordinator's count again.
		if err := Until(ctx, 2*Patience, func(ctx context.Context) error {
			writable, err := Ask[bool](ctx, server.AdminConninfo, "SELECT writable FROM tidemark.state()")
			if err == nil && !writable {
				err = fmt.Errorf("%s has not come to take writes by itself", server.Name)
			}
			return err
		}); err != nil {
			return failover, 0, err
		}
	}
	gap = time.Duration(Now()-lost) * time.Microsecond
	var record struct {
		Epoch     int64
		To        string
		Automatic bool
		Point     oracle.Point
		Timeline  []struct{ Step string }
	}
	if err := Until(ctx, Patience, func(ctx context.Context) error {
		err := t.Tidemark(ctx, heir, &record, "handoffs", "--last", "1")
		if err == nil && (!record.Automatic || record.To != heir || record.Timeline[len(record.Timeline)-1].Step != "done") {
			err = fmt.Errorf("the last handoff is not a finished automatic failover to %s: %+v", heir, record)
		}
		return err
	}); err != nil {
		return failover, gap, err
	}
	failover = oracle.Handoff{Primary: heir, Epoch: record.Epoch + 1, Point: record.Point.Number, Started: lost, Finished: Now()}
	t.AddHandoff(failover)
	return failover, gap, nil
}

// RejoinAfter runs "tidemark rejoin" until it succeeds, and adds its report of lost writes to the record.
func (t *Trial) RejoinAfter(ctx context.Context, failover oracle.Handoff) (lost int, err error) {
	var told struct {
		Point int64
		Lost  int `json:"lost_transactions"`
	}
	report := fmt.Sprintf("%s/lost-writes-%d.json", t.Record, failover.Epoch)
	if err := Until(ctx, Patience, func(ctx context.Context) error {
		return t.Tidemark(ctx, t.Primary(), &told, "rejoin", "--yes", "--lost-writes", report)
	}); err != nil {
		return 0, err
	}
	if told.Point != failover.Point {
		return 0, fmt.Errorf("the failover reported sync point %d, but the rejoin %d", failover.Point, told.Point)
	}
	return told.Lost, t.AddLosses(failover, told.Lost, report)
}
