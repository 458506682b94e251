package verify

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/scan"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// The small sketch is 96 KiB and lists about 3,000 images. The large one is 12 MiB and lists about 400,000.
	smallSketch = 1 << 12
	largeSketch = 1 << 19
	shownRows   = 20
)

// comparison is both twins' tallies of some tables at one U.
type comparison struct {
	u        fleet.Timestamp
	contents history.Contents
	primary  *wire.ScanReply
	standby  *tally
}

// place says which of the three disagrees about the i-th table, or is empty if none does.
func (c comparison) place(i int, id change.TableID) Place {
	want, primary, standby := recorded(c.contents, id), fleet.DigestFrom(c.primary.Digests[i]), c.standby.sums[id].Digest()
	if c.standby.unreadable[id] != "" {
		standby = fleet.Digest{}
	}
	switch {
	case primary == want && standby == want:
		return ""
	case primary == want:
		return InStandby
	case standby == want:
		return InPrimary
	}
	return InBoth
}

// compare is compareOnce, until it succeeds.
func (a *audit) compare(ctx context.Context, request *wire.ScanRequest) (c comparison, err error) {
	err = a.persist(ctx, func() (err error) {
		c, err = a.compareOnce(ctx, request)
		return err
	})
	return c, err
}

// compareOnce has both twins scan at the same time, at the U that the primary chooses.
func (a *audit) compareOnce(ctx context.Context, request *wire.ScanRequest) (c comparison, err error) {
	request.Twin = a.primaryID()
	request.BytesPerSecond = a.meter.bytesPerSecond
	if err := a.expectBindings(ctx, request); err != nil {
		return c, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	twin, err := dialLeader(ctx, a.config, a.Store, a.Transport, a.role.Primary, a.Server.Node)
	if err != nil {
		return c, err
	}
	defer twin.Close()
	stream, err := wire.NewAuditClient(twin).Scan(ctx, request)
	if err != nil {
		return c, fmt.Errorf("could not scan the primary: %w", wire.FromStatus(err))
	}
	// If the primary fails before it has named U, the standby's scan is of no use. Afterwards it may be.
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	next := func() (*wire.ScanReply, error) {
		reply, err := stream.Recv()
		if err != nil {
			err = fmt.Errorf("could not scan the primary: %w", wire.FromStatus(err))
		}
		return reply, err
	}
	first, err := next()
	if err != nil {
		return c, err
	}
	named := make(chan *wire.ScanReply, 1)
	if first.U != 0 {
		named <- first
	} else {
		go func() {
			if reply, err := next(); err != nil {
				fail(err)
			} else {
				named <- reply
			}
		}()
	}
	c.standby = newTally(request)
	if err := a.scanStandby(ctx, request.Tables, cmp.Or(fleet.Timestamp(first.U), scan.Present), named, &c); err != nil {
		return c, cmp.Or(context.Cause(ctx), err)
	}
	if c.primary, err = next(); err != nil {
		return c, err
	}
	if len(c.primary.Digests) != len(request.Tables) || len(c.primary.Sketch) != len(c.standby.sketch) {
		return c, problem.New(problem.WrongPeer, "cannot use the primary's scan: it is not the one that was asked for").
			WithHint("Check that both agents come from compatible releases.")
	}
	a.meter.rows.Add(c.primary.Rows)
	a.meter.bytes.Add(c.primary.Bytes)
	return c, nil
}

func (a *audit) primaryID() *wire.Twin {
	return &wire.Twin{Deployment: a.config.Deployment, Cluster: string(a.role.Primary), Node: string(a.Server.Node), Reign: uint64(a.role.Reign)}
}

// scanStandby fills in c. named gives the primary's reply with its U. past is that U if it is known already.
func (a *audit) scanStandby(ctx context.Context, tables []int64, past fleet.Timestamp, named <-chan *wire.ScanReply, c *comparison) error {
	r, err := a.openReader(ctx, tables, past, c.standby)
	if err != nil {
		return err
	}
	defer r.close()
	if err := r.watchPlacement(ctx, tables); err != nil {
		return err
	}
	earliest := past
	if past == scan.Present {
		earliest = 0
	}
	if err := r.countStandby(ctx, tables, earliest); err != nil {
		return err
	}
	if past != scan.Present {
		c.primary = <-named
	} else if c.primary, err = r.awaitPrimary(ctx, named); err != nil {
		return err
	}
	if err := r.finish(ctx); err != nil {
		return err
	}
	c.u = fleet.Timestamp(c.primary.U)
	if c.contents, err = contentsAt(ctx, r, c.u); err != nil {
		return err
	}
	if batch, _, err := history.Newest(ctx, r, c.u); err != nil {
		return err
	} else if fleet.LSN(c.primary.Slot) > batch.Resume {
		return problem.New(problem.StreamGap, "could not take the primary's rows back to U = %v: its slot is past that", c.u).
			WithHint("Wait until sync points are fresh again.")
	}
	return a.settleAt(ctx, r, tables, past, c.u, c.contents)
}

// awaitPrimary follows the tables until the primary has named its U, and then for a while until the snapshot has that batch. One
// that changes the schema is published a moment before it is committed.
func (r *reader) awaitPrimary(ctx context.Context, named <-chan *wire.ScanReply) (reply *wire.ScanReply, err error) {
	err = r.Await(ctx, func(ctx context.Context) error {
		select {
		case reply = <-named:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	})
	for giveUp, pause, sealed := time.Now().Add(commandPatience), time.Duration(0), false; err == nil && !sealed && time.Now().Before(giveUp); pause = burst {
		if err = r.Pause(ctx, pause); err == nil {
			err = r.Renew(ctx)
		}
		if err == nil {
			err = r.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.batches WHERE u >= $1)`, reply.U).Scan(&sealed)
		}
	}
	return reply, err
}

// checkStored compares what both twins store with the recorded digests.
func (a *audit) checkStored(ctx context.Context, tables []int64) error {
	var c comparison
	var moved time.Time // when U last did
	var skipped bool
	return a.inParts(ctx, tables, func(part []int64) (err error) {
		before := c.u
		if c, err = a.compareOnce(ctx, &wire.ScanRequest{Tables: part}); c.u != before {
			moved = time.Now()
		}
		// Damage in another table may be what stops the sync points, and must still be found.
		if skipped = len(part) == 1 && problem.Has(err, Overtaken) && time.Since(moved) > stalledAfter; skipped {
			a.reportOvertaken(change.TableID(part[0]), c, err)
			return nil
		}
		return err
	}, func(part []int64) error {
		if skipped {
			return nil
		}
		err := a.reportStored(ctx, part, c)
		if err == nil {
			a.noteVerified(part)
		}
		return err
	})
}

// stalledAfter is how long U may stand still before a scan stops waiting for a later one.
const stalledAfter = 3 * time.Second

// reportOvertaken judges a table by the standby's rows alone, and leaves the verification incomplete.
func (a *audit) reportOvertaken(id change.TableID, c comparison, why error) {
	d := c.contents.Definitions[id]
	a.uncompared = fmt.Sprintf("table %v: %v", d, why)
	if c.standby.sums[id].Digest() != recorded(c.contents, id) {
		a.report(inTable(d, InStandby, "The primary no longer has its rows as they were at the newest sync point."))
	}
}

// reportStored turns a comparison of tables into findings.
func (a *audit) reportStored(ctx context.Context, tables []int64, c comparison) error {
	for _, table := range c.primary.Untracked {
		a.report(Mismatch{Shard: table.Schema, Table: table.Name, In: InSchema, Detail: "The primary has this table or sequence, and does not replicate it."})
	}
	a.reportMisplaced(c)
	if err := a.forgetMisplaced(ctx, c.standby); err != nil {
		return err
	}
	// Before the rows are located, which takes longer and needs the primary.
	wrong := a.foundIn(tables)
	for i, id := range tables {
		if place := c.place(i, change.TableID(id)); place == InStandby || place == InBoth {
			wrong = append(wrong, id)
		}
	}
	if _, err := a.judge(ctx, tables, wrong); err != nil {
		return err
	}
	for i, id := range tables {
		if c.place(i, change.TableID(id)) == "" {
			continue
		}
		d, err := a.locate(ctx, change.TableID(id))
		if err != nil {
			return err
		}
		if d.In != "" {
			// It says more than a failed read at the point does.
			a.found = slices.DeleteFunc(a.found, func(m Mismatch) bool { return m.TableID == d.TableID && m.In == InStandby })
			a.report(d.Mismatch)
		}
	}
	return a.checkIndexes(ctx, without(tables, a.foundIn(tables)), c.contents)
}

func without(tables, others []int64) []int64 {
	return slices.DeleteFunc(slices.Clone(tables), func(id int64) bool { return slices.Contains(others, id) })
}

// difference is how a table differs between the twins.
type difference struct {
	Mismatch
	u     fleet.Timestamp
	delta change.Delta // makes the standby's table the primary's; nil if the rows could not be listed
}

// locate finds the rows in which a table differs. One scan of each twin gives their keys and another their images. The
// two are at different sync points, which is harmless: replication changes both twins alike, or else it stops. See steadyPart for the exception.
func (a *audit) locate(ctx context.Context, id change.TableID) (d difference, err error) {
	salt := []byte(rand.Text())
	var c comparison
	var counts map[uint64]int64
	complete := false
	for _, cells := range []uint32{smallSketch, largeSketch} {
		if c, err = a.compare(ctx, &wire.ScanRequest{Tables: []int64{int64(id)}, Salt: salt, Cells: cells}); err != nil || c.place(0, id) == "" {
			return d, err
		}
		if complaint := c.standby.unreadable[id]; complaint != "" {
			d.Mismatch = inTable(c.contents.Definitions[id], c.place(0, id), "The standby cannot read all of its pages: "+complaint+".")
			d.Unreadable = true
			return d, nil
		}
		if fleet.DigestFrom(c.primary.Digests[0]) == (fleet.Digest{}) {
			d.Mismatch = inTable(c.contents.Definitions[id], c.place(0, id), "The primary's rows cannot all be read, because a page is damaged. Its log names the page.")
			d.Unreadable = true
			return d, nil
		}
		lacking := sketch(c.primary.Sketch)
		lacking.subtract(c.standby.sketch)
		if counts, complete = lacking.list(); complete {
			break
		}
	}
	if len(counts) > 0 {
		if c, err = a.compare(ctx, &wire.ScanRequest{Tables: []int64{int64(id)}, Salt: salt, Wanted: slices.Collect(maps.Keys(counts))}); err != nil || c.place(0, id) == "" {
			return d, err
		}
	}

	var extra, missing, movedExtra, movedMissing []change.Image
	room := 2 * maxImageBytes
	for key, n := range counts {
		image := c.standby.images[key]
		if theirs, found := c.primary.Images[key]; found {
			image = append(change.Image{}, theirs...)
		}
		if image != nil && c.standby.keyFor(image) != key {
			if n > 0 {
				movedMissing = append(movedMissing, image)
			} else {
				movedExtra = append(movedExtra, image)
			}
			continue
		}
		for left := max(n, -n); image != nil && left > 0 && room > 0; left, room = left-1, room-len(image)-1 {
			if n > 0 {
				missing = append(missing, image)
			} else {
				extra = append(extra, image)
			}
		}
	}
	definition := c.contents.Definitions[id]
	pairs := pairByKey(definition, extra, missing)
	d = difference{Mismatch: inTable(definition, c.place(0, id), ""), u: c.u}
	add := func(p, mend change.Pair) {
		if d.delta, d.Differing = d.delta.Append(mend), d.Differing+1; d.Differing <= shownRows {
			d.Rows = append(d.Rows, show(definition, p))
		}
	}
	for _, p := range pairs {
		add(p, p)
	}
	moved := c.standby.withoutRowsOf(id, pairs, pairByKey(definition, movedExtra, movedMissing))
	if d.In == InStandby {
		if err := a.findCutRows(ctx, id, c.standby, moved); err != nil {
			return d, err
		}
	}
	for _, p := range moved {
		if p.Old != nil && p.New != nil && d.In == InStandby {
			add(p, steadyMend(definition.Binding, p))
		}
	}

	// The checksum, not the sketch, says whether these are all the rows.
	mended := c.standby.sums[id].Clone()
	if err := mended.Apply(d.delta); err != nil {
		return d, err
	}
	d.Detail = map[Place]string{
		InStandby: "The standby's rows are not those that were replicated.",
		InPrimary: "The primary's rows are not those that its log recorded.",
		InBoth:    "Neither side's rows have the recorded checksum.",
	}[d.In]
	if mended.Digest() != fleet.DigestFrom(c.primary.Digests[0]) {
		d.delta = nil
		d.Detail += " More rows differ than could be listed."
	}
	return d, nil
}

// pairByKey joins the two versions of each row, in order of key.
func pairByKey(d change.Definition, old, new []change.Image) []change.Pair {
	type keyed struct {
		key string
		change.Pair
	}
	keyOf := func(image change.Image) string {
		if len(d.Key) == 0 {
			return string(image)
		}
		var key strings.Builder
		for id, value := range d.Values(image) {
			if slices.Contains(d.Key, id) {
				fmt.Fprintf(&key, "%010d%s", len(value), value) // so that numbers sort as people expect
			}
		}
		return key.String()
	}
	var rows []keyed
	for _, image := range old {
		rows = append(rows, keyed{keyOf(image), change.Pair{Old: image}})
	}
	for _, image := range new {
		rows = append(rows, keyed{keyOf(image), change.Pair{New: image}})
	}
	slices.SortStableFunc(rows, func(a, b keyed) int { return cmp.Compare(a.key, b.key) })
	var pairs []change.Pair
	for i, row := range rows {
		if last := len(pairs) - 1; i > 0 && row.key == rows[i-1].key && row.New != nil && pairs[last].New == nil {
			pairs[last].New = row.New
		} else {
			pairs = append(pairs, row.Pair)
		}
	}
	return pairs
}

func show(d change.Definition, p change.Pair) Row {
	names := columnNames(d)
	row := Row{Key: map[string]string{}}
	values := func(image change.Image) map[string]string {
		if image == nil {
			return nil
		}
		byName := map[string]string{}
		for id, value := range d.Values(image) {
			name, text := cmp.Or(names[id], fmt.Sprint("#", id)), fmt.Sprintf("%.1000s", value)
			if byName[name] = text; slices.Contains(d.Key, id) {
				row.Key[name] = text
			}
		}
		return byName
	}
	row.Primary, row.Standby = values(p.New), values(p.Old)
	return row
}
