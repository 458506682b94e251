package resync

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/replicate/seed"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// round is the standby's side of one call of Compare.
type round struct {
	*runner
	tasks   []*task
	reader  *pgx.Conn
	stream  wire.Resync_CompareClient
	keys    *pile         // of the standby's rows that may stay
	theirs  checksum.Sums // the primary's, at U
	surplus *selection    // the standby's rows that must go
	stage   *stage
}

func (r *runner) runRound(ctx context.Context, tasks []*task) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	open := &wire.CompareOpen{Twin: r.TwinID, At: r.order.plan.To, Salt: []byte(rand.Text())}
	var pages int64
	for _, t := range tasks {
		if pages += t.pages; t.there {
			open.Tables = append(open.Tables, &wire.ComparedTable{Id: int64(t.ID), Buckets: uint32(t.buckets)})
		}
	}
	n := &round{runner: r, tasks: tasks, theirs: checksum.Sums{}}
	if n.reader, err = database.Connect(ctx, r.Server, "resync"); err != nil {
		return err
	}
	defer database.Close(n.reader)
	if n.stage, err = openStage(ctx, r.Server, r.Term); err != nil {
		return err
	}
	defer n.stage.close()
	if n.keys, err = newPile(r.Config, r.Server, open); err != nil {
		return err
	}
	defer n.keys.close()
	if n.surplus, err = newSelection(r.Config, r.Server, open.Salt); err != nil {
		return err
	}
	defer n.surplus.close()
	if n.stream, err = r.client.Compare(ctx); err != nil {
		return wire.FromStatus(err)
	}
	n.send(&wire.CompareRequest{Open: open})

	if err := together(ctx, cancel, n.tallyOwn, n.hearSums); err != nil {
		return err
	}
	if err := n.compare(); err != nil {
		return err
	}
	n.send(&wire.CompareRequest{Fetch: true})
	if err := together(ctx, cancel, n.stageSurplus, n.stageMissing); err != nil {
		return err
	}
	if err := n.stage.finish(ctx, n.reader); err != nil {
		return err
	}
	if err := n.conclude(ctx); err != nil {
		return err
	}
	r.report(func(p *seed.Progress) { p.Done += pages })
	return nil
}

// together runs the standby's scan beside the wait for the primary's.
func together(ctx context.Context, cancel func(), work ...func(context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	stop := context.AfterFunc(ctx, func() {
		if cause := context.Cause(ctx); cause != context.Canceled {
			cancel() // which ends the stream
		}
	})
	defer stop()
	for _, w := range work {
		group.Go(func() error { return w(ctx) })
	}
	return group.Wait()
}

// send leaves a failure to the next receive, which learns its reason.
func (n *round) send(request *wire.CompareRequest) {
	n.report(func(p *seed.Progress) { p.Bytes += int64(proto.Size(request)) })
	_ = n.stream.Send(request)
}

func (n *round) receive() (*wire.CompareReply, error) {
	reply, err := n.stream.Recv()
	if err == io.EOF {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("could not compare with the twin: %w", wire.FromStatus(err))
	}
	n.report(func(p *seed.Progress) { p.Bytes += int64(proto.Size(reply)) })
	return reply, nil
}

func (n *round) tallyOwn(ctx context.Context) error {
	for _, t := range n.tasks {
		if !t.compared() {
			continue
		}
		err := readOwn(ctx, n.reader, t.ID, func(delta change.Flow) error { return n.keys.Count(t.ID, delta, false) })
		if err = errors.Join(err, n.keys.wait()); err != nil {
			return fmt.Errorf("could not scan %v: %w", t, err)
		}
		if err := n.requireRecorded(t, &n.keys.tables[t.ID].sum); err != nil {
			return err
		}
	}
	return nil
}

// requireRecorded fails for a damaged table. History and the archive lead to the rows that it should hold, and only those can be
// the start of a batch.
func (n *round) requireRecorded(t *task, stored *checksum.Sum) error {
	if !t.damaged && !n.base.Holds(t.ID, stored) {
		return obstacle(fmt.Sprintf("%v is damaged as well", t.Definition))
	}
	return nil
}

func (n *round) hearSums(context.Context) error {
	for _, t := range n.tasks {
		if !t.there {
			continue
		}
		reply, err := n.receive()
		if err != nil {
			return err
		}
		if n.theirs[t.ID], err = checksum.ParseSum(reply.Sum); err != nil {
			return err
		}
		if t.damaged && !n.base.Holds(t.ID, n.theirs[t.ID]) {
			return problem.New(problem.Refused, "cannot restore %v: the primary's rows are not the recorded ones either", t.Definition)
		}
	}
	return nil
}

// stageSurplus stages the removal of each row that has a surplus element. Its other elements come back with those that the primary sends.
func (n *round) stageSurplus(ctx context.Context) error {
	if err := n.surplus.finish(); err != nil {
		return err
	}
	for _, t := range n.tasks {
		if !t.here || t.compared() && n.surplus.tables[t.ID] == nil {
			continue
		}
		if err := readOwn(ctx, n.reader, t.ID, func(flow change.Flow) error {
			delta, err := whole(flow)
			if err != nil {
				return err
			}
			return eachImage(delta, func(row change.Image, _ bool) error {
				if !t.compared() {
					return n.stage.remove(ctx, t.ID, row)
				}
				return n.sift(ctx, t.ID, row)
			})
		}); err != nil {
			return fmt.Errorf("could not stage the rows of %v that must go: %w", t, err)
		}
	}
	return nil
}

func (n *round) sift(ctx context.Context, table change.TableID, row change.Image) error {
	var good []change.Image
	elements := elementsOf(row)
	for _, element := range elements {
		if n.surplus.take(table, element, 1) == 0 {
			good = append(good, element)
		}
	}
	if len(good) == len(elements) {
		return nil
	}
	for _, element := range good {
		if err := n.stage.add(ctx, table, element); err != nil {
			return err
		}
	}
	return n.stage.remove(ctx, table, row)
}

func (n *round) stageMissing(ctx context.Context) error {
	var table change.TableID
	in := seed.NewUnpacker(func() (*wire.Parcel, error) {
		reply, err := n.receive()
		table = change.TableID(reply.GetTable())
		if err == nil && (reply.Rows == nil || n.theirs[table] == nil) {
			err = problem.New(problem.WrongPeer, "cannot use the twin's rows: they are not those that were asked for")
		}
		return reply.GetRows(), err
	})
	for {
		delta, _, err := in.Unpack()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		var rows int64
		if err := eachImage(delta, func(element change.Image, _ bool) error {
			rows++
			return n.stage.add(ctx, table, element)
		}); err != nil {
			return err
		}
		n.report(func(p *seed.Progress) { p.Rows += rows })
	}
}

// conclude lets the checksums, and not the sketches, say whether the staged rows are all that differ.
func (n *round) conclude(ctx context.Context) error {
	statements := n.Term.Statements()
	for _, t := range n.tasks {
		removed, added := n.stage.sums(t.ID)
		reached := *added
		if t.compared() {
			reached.Add(&n.keys.tables[t.ID].sum)
			reached.Add(removed)
		} else if t.here {
			var stored checksum.Sum
			stored.Subtract(removed)
			if err := n.requireRecorded(t, &stored); err != nil {
				return err
			}
		}
		if reached != *n.theirs.Of(t.ID) {
			return problem.New(problem.Corrupt, "could not find all the rows in which %v differs from the primary", t.Definition).
				WithHint("Nothing is lost, and the round is done again. If this repeats, check the link and both machines' memory.")
		}
		statements.Queue(`INSERT INTO tidemark.resync_tables VALUES ($1, $2, $3)`, int64(t.ID), removed.AppendTo(nil), added.AppendTo(nil))
	}
	return n.Conn.SendBatch(ctx, statements).Close()
}
