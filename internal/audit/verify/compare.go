package verify

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/checksum"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/problem"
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
	// gone are the tables whose tallies mean nothing. A statement has ended their ids, before u or before they were read.
	gone map[change.TableID]bool
}

// place says which of the three disagrees about the i-th table, or is empty if none does.
func (c comparison) place(i int, id change.TableID) Place {
	if c.contents.Provisional(id) && !c.gone[id] {
		return c.placeProvisional(i, id)
	}
	want, primary, standby := c.contents.RowsDigest(id), fleet.DigestFrom(c.primary.Digests[i]), c.standby.sums[id].Digest()
	switch {
	case primary == want && standby == want, c.gone[id]:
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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	twin, err := dialLeader(ctx, a.config, a.Store, a.Transport, a.role.Primary, a.Server.Node)
	if err != nil {
		return c, err
	}
	defer twin.Close()
	stream, err := wire.NewAuditClient(twin).Scan(ctx, request)
	if err == nil {
		c.primary, err = stream.Recv()
	}
	if err != nil {
		return c, fmt.Errorf("could not scan the primary: %w", wire.FromStatus(err))
	}
	c.u, c.standby = fleet.Timestamp(c.primary.U), newTally(request)
	if c.contents, err = a.prepareStandby(ctx, request.Tables, c); err != nil {
		return c, err
	}
	gone, _, err := a.countAt(ctx, request.Tables, c.u, c.standby)
	if err != nil {
		return c, err
	}
	if c.primary, err = stream.Recv(); err != nil {
		return c, fmt.Errorf("could not scan the primary: %w", wire.FromStatus(err))
	}
	if len(c.primary.Digests) != len(request.Tables) || len(c.primary.Sketch) != len(c.standby.sketch) {
		return c, problem.New(problem.WrongPeer, "cannot use the primary's scan: it is not the one that was asked for").
			WithHint("Check that both agents come from compatible releases.")
	}
	c.gone = map[change.TableID]bool{}
	for _, id := range request.Tables {
		_, defined := c.contents.Definitions[change.TableID(id)]
		c.gone[change.TableID(id)] = !defined || slices.Contains(gone, id) || slices.Contains(c.primary.Gone, id)
	}
	a.meter.rows.Add(c.primary.Rows)
	a.meter.bytes.Add(c.primary.Bytes)
	return c, nil
}

func (a *audit) primaryID() *wire.Twin {
	return &wire.Twin{Deployment: a.config.Deployment, Cluster: string(a.role.Primary), Node: string(a.Server.Node), Reign: uint64(a.role.Reign)}
}

// prepareStandby gives the recorded contents at the comparison's U, which may be pruned by the time that the scans end.
func (a *audit) prepareStandby(ctx context.Context, tables []int64, c comparison) (contents history.Contents, err error) {
	conn, err := database.Connect(ctx, a.Server, "verify")
	if err != nil {
		return contents, err
	}
	defer database.Close(conn)
	if contents, err = contentsAt(ctx, conn, c.u); err != nil {
		return contents, err
	}
	if batch, _, err := history.Newest(ctx, conn, c.u); err != nil {
		return contents, err
	} else if fleet.LSN(c.primary.Slot) > batch.Resume {
		return contents, problem.New(problem.StreamGap, "could not take the primary's rows back to U = %v: its slot is past that", c.u).
			WithHint("Wait until the node has been copied again.")
	}
	return contents, a.checkDefinitions(ctx, conn, tables, contents, c.u)
}

// checkStored compares what both twins store with the recorded digests.
func (a *audit) checkStored(ctx context.Context, tables []int64) error {
	var c comparison
	return a.inParts(ctx, tables, func(part []int64) (err error) {
		c, err = a.compareOnce(ctx, &wire.ScanRequest{Tables: part})
		return err
	}, func(part []int64) error { return a.reportStored(ctx, part, c) })
}

// reportStored turns a comparison of tables into findings.
func (a *audit) reportStored(ctx context.Context, tables []int64, c comparison) error {
	for _, table := range c.primary.Untracked {
		a.report(Mismatch{Shard: table.Schema, Table: table.Name, In: InSchema, Detail: "The primary has this table, and does not replicate it."})
	}
	if err := a.judgeProvisional(ctx, tables, c); err != nil {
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
	return nil
}

// difference is how a table differs between the twins.
type difference struct {
	Mismatch
	u     fleet.Timestamp
	delta change.Delta // makes the standby's table the primary's; nil if the rows could not be listed
}

// isChange reports whether it is the primary that has strayed. Where no digest says so, whoever repairs a table takes the standby to be
// wrong, unless the primary has another number of rows than was recorded.
func (d difference) isChange() bool {
	var sum checksum.Sum
	return d.In == InPrimary || d.In == InEither && sum.Apply(d.delta) == nil && sum.Rows != 0
}

// locate finds the rows in which a table differs. One scan of each twin gives their keys and another their images. The
// two are at different sync points, which is harmless: replication changes both twins alike, or else it stops.
func (a *audit) locate(ctx context.Context, id change.TableID) (d difference, err error) {
	salt := []byte(rand.Text())
	var c comparison
	var counts map[uint64]int64
	complete := false
	for _, cells := range []uint32{smallSketch, largeSketch} {
		if c, err = a.compare(ctx, &wire.ScanRequest{Tables: []int64{int64(id)}, Salt: salt, Cells: cells}); err != nil || c.place(0, id) == "" {
			return d, err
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

	var extra, missing []change.Image
	room := 2 * maxImageBytes
	for key, n := range counts {
		image := c.standby.images[key]
		if theirs, found := c.primary.Images[key]; found {
			image = append(change.Image{}, theirs...)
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
	d.Differing = len(pairs)
	for i, p := range pairs {
		if d.delta = d.delta.Append(p); i < shownRows {
			d.Rows = append(d.Rows, show(definition, p))
		}
	}

	// The checksum, not the sketch, says whether these are all the rows.
	mended := *c.standby.sums[id]
	if err := mended.Apply(d.delta); err != nil {
		return d, err
	}
	d.Detail = map[Place]string{
		InStandby: "The standby's rows are not those that were replicated.",
		InPrimary: "The primary's rows are not those that its log recorded.",
		InEither:  "The twins' rows differ. A column was dropped or the key changed since they last had a checksum, so either may be the wrong one.",
		InBoth:    "Neither side's rows have the recorded checksum.",
	}[d.In]
	if mended.Digest() != fleet.DigestFrom(c.primary.Digests[0]) {
		d.delta = nil
		d.Detail += " More rows differ than could be listed."
	}
	return d, nil
}

// pairByKey joins the elements in which the twins differ into the two versions of each row, in order of key.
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
	var added []keyed // these sort after the old rows of the same key
	for _, p := range change.Rejoin(old, new) {
		if p.Old != nil {
			rows = append(rows, keyed{keyOf(p.Old), p})
		} else {
			added = append(added, keyed{keyOf(p.New), p})
		}
	}
	rows = append(rows, added...)
	slices.SortStableFunc(rows, func(a, b keyed) int { return cmp.Compare(a.key, b.key) })
	var pairs []change.Pair
	for i, row := range rows {
		if last := len(pairs) - 1; i > 0 && row.key == rows[i-1].key && row.Old == nil && pairs[last].New == nil {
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
