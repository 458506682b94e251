package check

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidemark-db/tidemark/lab/trial"
)

// pause has one client pause before its home's commit, and one after it. Once the marks have passed both parts, a server may
// crash or a leader move, and the clients go on.
func (c *clients) pause(ctx context.Context, prefix string) error {
	early, late := prefix+"undecided", prefix+"decided"
	earlyRow, earlyTicket, earlyErr := c.prepare(ctx, early)
	lateRow, lateTicket, lateErr := c.prepare(ctx, late)
	if err := errors.Join(earlyErr, lateErr); err != nil {
		return err
	}
	lateAt, err := c.decide(ctx, late, lateRow, lateTicket)
	if err != nil {
		return err
	}
	if err := c.awaitPassed(ctx, early); err != nil {
		return err
	}
	var earlyAt int64
	steps := []func() error{
		func() error { return c.disturb(ctx) },
		func() (err error) {
			earlyAt, err = c.decide(ctx, early, earlyRow, earlyTicket)
			return err
		},
	}
	c.run.Random.Shuffle(len(steps), func(i, j int) { steps[i], steps[j] = steps[j], steps[i] })
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return errors.Join(c.commitLate(ctx, early, earlyAt), c.commitLate(ctx, late, lateAt))
}

// awaitPassed waits for a mark above the present time, and counts whether the part was still prepared then.
func (c *clients) awaitPassed(ctx context.Context, gid string) error {
	admin := c.leader(c.run.Primary(), c.other).AdminConninfo
	now, err := trial.Ask[int64](ctx, admin, "SELECT tidemark.clock()")
	if err != nil {
		return err
	}
	return trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		passed, err := trial.Ask[int64](ctx, admin, fmt.Sprintf(
			"SELECT (SELECT count(*) FROM pg_prepared_xacts WHERE gid = '%s') FROM tidemark.state() WHERE resolved > %d", gid, now))
		c.run.count("parts_passed_by_marks", passed)
		return err
	})
}

// commitLate must succeed if the home has committed, whoever has finished the part. A server that has no lease yet is asked again.
func (c *clients) commitLate(ctx context.Context, gid string, timestamp int64) (refusal error) {
	if timestamp == 0 {
		return nil
	}
	err := trial.Until(ctx, trial.Patience, func(ctx context.Context) error {
		err := trial.Exec(ctx, c.conninfo(c.other), fmt.Sprintf("COMMIT PREPARED '%s@%d'", gid, timestamp))
		if state := sqlState(err); state == "42704" || state == "22023" {
			refusal, err = err, nil
		}
		return err
	})
	return errors.Join(refusal, err)
}
