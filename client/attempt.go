package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// maxRebuffs bounds the retries of a refusal that a handoff does not explain: the same server says again and again that
// it is the primary, and refuses. The statement may be at fault.
const maxRebuffs = 3

// attempt is one try at a transaction. With several nodes it goes:
//
//  1. Each node but the home prepares, and gives its ticket. A node that was only read counts too, or a sync point could
//     hold this transaction without what it read.
//  2. The home commits with those tickets. That commit is the decision.
//  3. The others commit with the home's timestamp.
//
// We roll a prepared part back only if the home is known not to have committed. When in doubt we leave it to an agent,
// which asks the home.
type attempt struct {
	client  *Client
	shards  []string
	legOf   []*leg // by shard
	legs    []*leg // in the order of their nodes
	home    *leg
	gid     string
	receipt Receipt
	// prepareAnew says that it runs no statement whose types were chosen in an earlier transaction.
	prepareAnew bool
}

// run makes attempts until one is not refused for a passing reason. work must end with commit.
func (c *Client) run(ctx context.Context, shards []string, work func(*attempt) error) (Receipt, error) {
	if len(shards) == 0 {
		return Receipt{}, Receipt{}.explain(errors.New("a transaction needs at least one shard"))
	}
	deadline := time.Now().Add(c.patience)
	var rebuffs int
	var rebuffedBy string
	var prepareAnew bool
	for {
		t := &attempt{client: c, shards: shards, prepareAnew: prepareAnew}
		lost, err := t.try(ctx, deadline, work)
		retry := err != nil && t.receipt.Outcome == Refused && ctx.Err() == nil && time.Now().Before(deadline)
		switch {
		case !retry:
		case lost:
			retry = sleep(ctx, probeEvery)
		case isOvertaken(err): // it has waited a second already
		case errors.Is(err, errMoved):
		case slices.ContainsFunc(t.legs, func(l *leg) bool { return l.outdated }):
			prepareAnew = true // whatever the error, an outdated statement may have caused it
		case isFenced(err) || isStalePlan(err):
			if servers := t.servers(); servers != rebuffedBy {
				rebuffs, rebuffedBy = 0, servers
			}
			rebuffs++
			retry = rebuffs <= maxRebuffs
		case isMissing(err):
			retry = c.haveMoved(ctx, t)
		default:
			retry = false
		}
		if !retry {
			return t.receipt, t.receipt.explain(err)
		}
	}
}

func (t *attempt) servers() (names string) {
	for _, l := range t.legs {
		if l.route != nil {
			names += l.route.name + " "
		}
	}
	return names
}

func (t *attempt) try(ctx context.Context, deadline time.Time, work func(*attempt) error) (lost bool, err error) {
	defer func() {
		failed := err != nil && t.receipt.Outcome == Refused && !isFenced(err)
		t.finish(ctx, failed)
		cause := err
		var doubt error
		for _, l := range t.legs {
			doubt = firstOf(doubt, l.notPrimary)
			t.receipt.Unprotected = t.receipt.Unprotected || l.wasWarned()
		}
		if failed && doubt != nil && !errors.Is(err, ctx.Err()) {
			// The caller must not take it for an answer, such as that there is no such account. So it is not wrapped.
			err = fmt.Errorf("%w, so this may rest on old rows: %v", doubt, cause)
		}
		for _, l := range t.legs {
			if isFenced(err) && l.route != nil {
				l.node.doubt(l.route)
			}
			lost = l.release(ctx, cause) || lost
		}
	}()
	if err := t.connect(ctx, deadline); err != nil {
		return false, err
	}
	return false, work(t)
}

// connect takes all connections before any lock, and in one order, so that pools and locks cannot deadlock.
func (t *attempt) connect(ctx context.Context, deadline time.Time) error {
	for _, shard := range t.shards {
		n, err := t.client.locate(ctx, shard)
		if err != nil {
			return err
		}
		i, have := slices.BinarySearchFunc(t.legs, n, func(l *leg, n *node) int { return l.node.index - n.index })
		if !have {
			t.legs = slices.Insert(t.legs, i, &leg{node: n})
		}
		t.legOf = append(t.legOf, t.legs[i])
	}
	t.home = t.legOf[0]
	t.receipt.Node = t.home.node.name
	// A node without a primary must not keep the others' connections from their other users.
	for i, l := range t.legOf {
		if err := t.client.awaitOwner(ctx, deadline, l.node, t.shards[i]); err != nil {
			return err
		}
	}
	for _, l := range t.legs {
		if err := l.connect(ctx, deadline); err != nil {
			return err
		}
	}
	t.receipt.Server, t.receipt.Cluster = t.home.route.name, t.home.route.cluster
	if len(t.legs) > 1 {
		t.gid = "tidemark:" + t.home.node.name + ":" + rand.Text()
	}
	return nil
}

// conclude sends the transaction's last steps, which are for one leg, and then commits.
//
// No leg is prepared until all have their locks. A prepared transaction holds back its node's mark, and so every sync
// point, so it must never wait in another node's lock queue.
func (t *attempt) conclude(ctx context.Context, last *leg, steps []step) error {
	if len(t.legs) == 1 {
		return t.commit(ctx, steps)
	}
	var err error
	if last == t.home {
		x := send(ctx, last.conn.Conn(), steps)
		err = firstOf(x.err, x.readErr)
	} else {
		err = t.prepare(ctx, last, steps)
	}
	if err == nil {
		rest := slices.DeleteFunc(slices.Clone(t.legs), func(l *leg) bool { return l == t.home || l == last })
		err = eachLeg(rest, func(l *leg) error { return t.prepare(ctx, l, nil) })
	}
	if err != nil {
		return err
	}
	return t.commit(ctx, nil)
}

// prepare sends a leg's last steps, and step 1 with them.
func (t *attempt) prepare(ctx context.Context, l *leg, steps []step) error {
	steps = append(steps, prepareAs(t.gid).stating(l.restsOn))
	x, receipt := sendToEnd(ctx, l.conn.Conn(), steps)
	l.prepared, l.ticket = x.done == len(steps), receipt.ticket
	t.client.Observe(receipt.clock)
	switch {
	case x.err != nil || x.readErr != nil:
		return firstOf(x.err, x.readErr)
	case receipt.epoch == fenced:
		return errFenced
	case l.ticket == "":
		return errNoTicket
	}
	return nil
}

func (t *attempt) tickets() (tickets []string) {
	for _, l := range t.legs {
		if l != t.home {
			tickets = append(tickets, l.ticket)
		}
	}
	return tickets
}

// commit sends the home's last steps, and step 2 with them.
func (t *attempt) commit(ctx context.Context, steps []step) (err error) {
	if len(t.legs) == 1 {
		steps = append(steps, commitAfter(t.client.Clock()).stating(t.home.restsOn))
	} else {
		steps = append(steps, commitAsHome(t.client.Clock(), t.gid, t.tickets()).stating(t.home.restsOn))
		defer t.commitPartsOnceDecided(ctx)()
	}
	t.receipt.Outcome, t.receipt.Timestamp, err = t.commitLeg(ctx, t.home, steps)
	return err
}

// commitLeg sends steps of which the last is the commit.
func (t *attempt) commitLeg(ctx context.Context, l *leg, steps []step) (Outcome, Timestamp, error) {
	commitAt := len(steps) - 1
	x, receipt := sendToEnd(ctx, l.conn.Conn(), steps)
	t.client.Observe(receipt.clock)
	switch {
	case x.err != nil && (!x.sent || x.done <= commitAt && provesRollback(x.err, x.done == commitAt)):
		return Refused, 0, x.err
	case x.err != nil:
		return Unknown, 0, x.err
	case receipt.timestamp == 0 && receipt.epoch == fenced:
		return Refused, 0, errFenced
	}
	return Committed, receipt.timestamp, x.readErr
}

// finish is step 3, or the rollback. If the attempt has failed for another reason than the fence, it asks every server about
// that, even one on which no transaction had begun.
func (t *attempt) finish(ctx context.Context, failed bool) {
	var open []*leg
	for _, l := range t.legs {
		if l.conn != nil && !l.conn.Conn().IsClosed() && (failed || l.prepared || l.conn.Conn().PgConn().TxStatus() != 'I') {
			open = append(open, l)
		}
	}
	if len(open) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), tidyTimeout)
	defer cancel()
	_ = eachLeg(open, func(l *leg) error {
		conn := l.conn.Conn()
		var err error
		switch {
		case !l.prepared:
			// The caller may act on what it read, even though it did not commit.
			t.client.Observe(l.rollBackAndAsk(ctx))
		case t.receipt.Outcome == Committed:
			err = t.commitPart(ctx, l, t.receipt.Timestamp)
		case t.receipt.Outcome == Refused:
			_, err = conn.Exec(ctx, "ROLLBACK PREPARED '"+t.gid+"'")
		}
		return err
	})
}

func (t *attempt) commitPart(ctx context.Context, l *leg, ts Timestamp) error {
	_, err := l.conn.Exec(ctx, fmt.Sprintf("COMMIT PREPARED '%s@%d'", t.gid, ts))
	return err
}

// eachLeg works on the legs at once, and returns the first one's failure.
func eachLeg(legs []*leg, work func(*leg) error) (err error) {
	if len(legs) == 0 {
		return nil
	}
	var others sync.WaitGroup
	for _, l := range legs[1:] {
		others.Go(func() { l.err = work(l) })
	}
	legs[0].err = work(legs[0])
	others.Wait()
	for _, l := range legs {
		err = firstOf(err, l.err)
	}
	return err
}
