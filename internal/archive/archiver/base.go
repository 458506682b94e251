package archiver

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/change"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// barrenRounds is how many rounds in a row may finish no table before the snapshot is given up.
const barrenRounds = 4

// baseTaker is one attempt at a base snapshot.
//
// It does not work out the tables as they were at the sync point. It stores them as they are now, with the inverse of the
// history since, and a restore adds the two up. That holds across any schema change, and needs no memory.
// The sum must give the checksum that was published, so a base that is stored is known to be right.
type baseTaker struct {
	*Archiver
	archive  *archive.Archive
	scratch  string
	conn     *pgx.Conn
	limiter  *rate.Limiter
	base     archive.Base
	manifest *wire.BaseManifest
	contents history.Contents
	// waitsForTwin says that the twin may yet write segments which this snapshot can use.
	waitsForTwin bool
	// closesGap says that no other snapshot leads to its sync points.
	closesGap bool
	// ofOutline says that the node has no batch where its history begins. See RestoreOutline.
	ofOutline bool
	// attempt is nil if nothing is noted for a restart. resumed are the shares that were stored before one.
	attempt *attempt
	resumed []share
	// paysDump is what dumpOwedAfter gave, if the snapshot has a new dump. After a restart that is not known, and another snapshot follows.
	paysDump fleet.Timestamp
}

// takeBase stores a base snapshot at the first stop from earliest on whose schema is known.
func (s *shift) takeBase(ctx context.Context, earliest archive.Point, waitsForTwin, closesGap bool) (err error) {
	perSecond := s.config.Archive.RateMiB << 20
	t := &baseTaker{Archiver: s.Archiver, archive: s.archive, scratch: s.scratch, limiter: rate.NewLimiter(rate.Limit(perSecond), perSecond)}
	if s.role.SideOf(s.server.Cluster) == fleet.Primary {
		t.limiter.SetLimit(rate.Inf) // the node's shards are closed until this is done, and it has nothing else to do
	}
	t.waitsForTwin = waitsForTwin
	t.closesGap = closesGap
	if t.conn, err = database.Connect(ctx, s.server, "archive base"); err != nil {
		return err
	}
	defer database.Close(t.conn)
	started := time.Now()
	if err := t.begin(ctx, s.role.Reign, earliest); err != nil {
		return fmt.Errorf("could not start a base snapshot: %w", err)
	}
	err = t.storeRows(ctx)
	if err != nil && (ctx.Err() != nil || problem.Has(err, archive.Unavailable) || t.conn.Ping(ctx) != nil) {
		return err // the next attempt goes on with this one
	}
	// Before the manifest, so that no later attempt can take the parts of a stored snapshot for its own, and discard them.
	if err := cmp.Or(err, t.forgetAttempt()); err != nil {
		ctx, cancel := context.WithTimeout(ctx, time.Minute)
		defer cancel()
		_ = t.archive.DiscardParts(ctx, t.base) // else they expire
		return err
	}
	if err := t.storeManifest(ctx); err != nil {
		return err
	}
	// At once, since the archive may stop answering before it is listed again, and a handoff waits for this.
	s.update(func(p *Progress) {
		p.unlistedBase = t.base.At.Number
		if t.base.At.Number > p.Through.Number {
			p.Through = t.base.At
		}
	})
	inBooks := noteBased(ctx, t.conn, t.base.At.U)
	inEtcd := s.ledger.NoteBase(ctx, s.server.Cluster, s.server.Node, store.BaseNote{Reign: s.role.Reign, Stored: t.base.At.U})
	if err := errors.Join(inBooks, inEtcd, t.noteDumped(ctx)); err != nil {
		s.log.Warn("could not note a base snapshot, so a failover may ask for it while the archive is away", "error", err)
	}
	s.log.Info("stored a base snapshot", "point", t.base.At.Number, "parts", len(t.manifest.Parts), "took", time.Since(started).Round(time.Millisecond))
	return nil
}

// describe chooses the sync point, and fills in all of the manifest but its parts.
func (t *baseTaker) describe(ctx context.Context, earliest fleet.Timestamp) error {
	owedAfter, err := dumpOwedAfter(ctx, t.conn)
	if err != nil {
		return err
	}
	differs, err := mayDiffer(ctx, t.conn)
	if err != nil {
		return err
	}
	// The copy's schema may lack what was done by hand before format 4, but nothing else serves for the sync points before that.
	if !differs || t.closesGap {
		if described, err := t.describeByCopy(ctx, earliest); err != nil || described {
			return err
		}
	}
	if differs {
		// The primary's next dump spares the next snapshot the statements up to now. It also sets right a dump of the standby.
		defer func() { _ = wantDump(ctx, t.conn) }() // the next snapshot asks again
	}
	if differs && !t.closesGap && owedAfter == 0 {
		if err = t.describeByArchive(ctx, earliest); err == nil || problem.Has(err, archive.Unavailable) || ctx.Err() != nil {
			return err
		}
		t.log.Warn("the archive's schema cannot be used, so the base snapshot has the standby's until the primary has logged its own", "error", err)
	}
	if err = t.describeByDump(ctx, earliest, differs, owedAfter); err == nil || differs || owedAfter != 0 || t.closesGap || ctx.Err() != nil {
		return err
	}
	// Every schema change ends a dump, and they may never pause for long enough.
	if t.describeByArchive(ctx, earliest) != nil {
		return err
	}
	t.log.Warn("the schema could not be dumped, so the base snapshot takes that of the one before, with the statements since", "error", err)
	return nil
}

// describeByCopy takes the schema that the node was copied with, and the statements since. The result is false if those are not known.
func (t *baseTaker) describeByCopy(ctx context.Context, earliest fleet.Timestamp) (described bool, err error) {
	err = readHistory(ctx, t.conn, func(tx pgx.Tx) error {
		schema, err := initcopy.CopiedSchema(ctx, tx)
		if err != nil || schema == nil {
			return err
		}
		if err := t.settleOn(ctx, tx, earliest, schema); err != nil {
			return err
		}
		if t.manifest.SchemaChanges, err = schemaChanges(ctx, tx, 0, t.base.At.U); err != nil {
			return err
		}
		// A dump has the secrets that older changes lack, but cannot serve for the sync points before the last of them.
		if described = t.closesGap || archive.KeepSecrets(t.manifest.SchemaChanges); !described {
			return nil
		}
		return t.seal(ctx, tx, schema)
	})
	return described, err
}

// lastSchemaChange gives the U of the last batch after u that has changed the schema, or else u.
func lastSchemaChange(ctx context.Context, q database.Querier, u fleet.Timestamp) (last fleet.Timestamp, err error) {
	err = q.QueryRow(ctx, `
		SELECT greatest($1, (SELECT max(u) FROM tidemark.history WHERE u > $1 AND table_id = 0), (SELECT max(u) FROM tidemark.batches WHERE opens))`,
		int64(u)).Scan(&last)
	return last, err
}

// describeByDump shows the present, so it serves for any sync point since the last schema change. A schema change must not wait
// for it, so the dump is checked afterwards.
func (t *baseTaker) describeByDump(ctx context.Context, earliest fleet.Timestamp, differed bool, owedAfter fleet.Timestamp) error {
	before, err := lastSchemaChange(ctx, t.conn, earliest)
	if err != nil {
		return err
	}
	if before != earliest || differed {
		if described, err := t.describeFork(ctx, earliest); err != nil || described {
			return err
		}
	}
	dump, err := schema.Describe(ctx, t.server)
	if err != nil {
		return err
	}
	t.paysDump = owedAfter
	return readHistory(ctx, t.conn, func(tx pgx.Tx) error {
		differs, err := mayDiffer(ctx, tx)
		if err != nil {
			return err
		}
		if after, err := lastSchemaChange(ctx, tx, before); err != nil {
			return err
		} else if after != before || differs != differed {
			return problem.New(problem.Superseded, "the schema changed while it was dumped").WithHint("It is tried again by itself.")
		}
		if err := t.settleOn(ctx, tx, before, dump); err != nil {
			return err
		}
		archive.AddDefinitions(dump, t.contents)
		return t.seal(ctx, tx, dump)
	})
}

// mostInheritedBytes bounds the statements that a manifest takes over from the archive, since it is one block in memory. Beyond that a
// base snapshot waits for a dump.
const mostInheritedBytes = 256 << 20

// describeByArchive takes the schema that a restore of the sync point would build.
func (t *baseTaker) describeByArchive(ctx context.Context, earliest fleet.Timestamp) error {
	if err := readHistory(ctx, t.conn, func(tx pgx.Tx) error { return t.settleOn(ctx, tx, earliest, nil) }); err != nil {
		return err
	}
	catalog, err := t.archive.CatalogFrom(ctx, t.server.Node, t.base.At.Number)
	if err != nil {
		return err
	}
	origin, err := t.archive.Itinerary(ctx, catalog, t.manifest.Marker.Value())
	if err != nil {
		return err
	}
	if t.inherit(origin); !origin.KeepsSecrets() || proto.Size(t.manifest) > mostInheritedBytes {
		return errors.New("the archive's schema will not do")
	}
	return nil
}

func (t *baseTaker) inherit(origin *archive.Itinerary) {
	t.manifest.Schema = origin.Manifest.Schema
	for _, statement := range origin.SchemaChanges {
		t.manifest.SchemaChanges = append(t.manifest.SchemaChanges, &wire.ArchivedChange{Delta: statement})
	}
}

// describeFork is describe for the record of a fork at u, after which the schema has changed, so that no dump shows it any more. The
// record has the schema of the sync point to which it goes back, and the archive has that. The result is false if there is no such
// record, if the node's history no longer leads from it, or if the archive cannot restore that sync point.
func (t *baseTaker) describeFork(ctx context.Context, u fleet.Timestamp) (bool, error) {
	record, err := history.MarkerAt(ctx, t.conn, u)
	if err != nil || record.U != u || record.BackTo == 0 {
		return false, err
	}
	first, err := FirstUnbroken(ctx, t.conn)
	if err != nil || first != archive.PointOf(record) {
		return false, err
	}
	catalog, err := t.archive.CatalogFrom(ctx, t.server.Node, record.BackTo)
	if err != nil {
		return false, err
	}
	route, err := catalog.RouteTo(record.BackTo)
	if _, based := catalog.BaseFor(record.BackTo); err != nil && based && t.waitsForTwin {
		return false, problem.New(problem.Superseded, "the twin has yet to archive sync point %d", record.BackTo).WithHint("It is tried again by itself.")
	}
	var origin *archive.Itinerary
	if err == nil {
		origin, err = t.archive.Follow(ctx, route)
	}
	if problem.Has(err, archive.Unavailable) || problem.Has(err, sealing.KeyMissing) || ctx.Err() != nil {
		return false, cmp.Or(err, context.Cause(ctx))
	} else if err != nil || origin.Marker.Checksum != record.Checksum {
		t.log.Error("the archive lacks the schema of a fork, so the sync points before the last migration since then can never be restored", "error", err)
		return false, nil
	}
	return true, readHistory(ctx, t.conn, func(tx pgx.Tx) error {
		if err := t.settleOn(ctx, tx, u, origin.Manifest.Schema); err != nil {
			return err
		}
		if t.base.At != first {
			return problem.New(problem.Superseded, "the node's history no longer leads from sync point %d", first.Number).WithHint("It is tried again by itself.")
		}
		t.inherit(origin)
		return nil
	})
}

func (t *baseTaker) settleOn(ctx context.Context, tx pgx.Tx, earliest fleet.Timestamp, schema *wire.CopySchema) error {
	point, err := firstStop(ctx, tx, earliest)
	if err != nil {
		return err
	} else if point.Number == 0 {
		return problem.New(problem.Superseded, "the node has no sync point since its schema last changed").WithHint("It is tried again by itself.")
	}
	markers, err := history.Markers(ctx, tx, point.Number, 1)
	if err != nil {
		return err
	}
	t.base = archive.Base{Node: t.server.Node, At: point, Attempt: rand.Uint64()}
	return t.readBooks(ctx, tx, markers[0], schema)
}

// readBooks begins the manifest.
func (t *baseTaker) readBooks(ctx context.Context, tx database.Querier, point fleet.Marker, schema *wire.CopySchema) (err error) {
	if t.contents, err = history.ContentsAt(ctx, tx, point.U); err != nil {
		return err
	}
	m := &wire.BaseManifest{Marker: wire.NewMarker(point), Batch: archive.NewBatch(point.U, t.contents), Schema: schema}
	t.manifest = m
	batch, _, err := history.Newest(ctx, tx, point.U)
	if err != nil {
		return err
	}
	m.Batch.Resume, m.Batch.Link = uint64(batch.Resume), batch.Link[:]
	return tx.QueryRow(ctx, `SELECT shard_pattern, excluded_schemas, `+database.LocaleSQL+` FROM tidemark.node`).
		Scan(&m.ShardPattern, &m.ExcludedSchemas, &m.Locale)
}

// seal keeps a dump's secrets from the auditors who read the archive.
func (a *Archiver) seal(ctx context.Context, tx database.Querier, dump *wire.CopySchema) error {
	keys, err := identity.NodeKeys(a.config, a.server)
	if err != nil {
		return err
	}
	open, err := schema.OpenForms(ctx, tx, dump.Steps)
	if err != nil {
		return err
	}
	return archive.SealSchema(dump, open, keys)
}

// storeRows reads the tables in rounds. One that a schema change disturbs is left for the next round, with those that shared its scan.
func (t *baseTaker) storeRows(ctx context.Context) error {
	// One that was empty needs nothing, whatever has happened to it since.
	pending := slices.Sorted(maps.Keys(t.contents.Tables))
	for number, barren := 0, 0; len(pending) > 0; number++ {
		r, err := t.newRound(number)
		if err != nil {
			return err
		}
		left, err := r.run(ctx, pending, number > 0)
		if err != nil {
			return err
		}
		// At once, since the rounds that remain may take hours, and the table is read and could be promoted meanwhile.
		for _, table := range left {
			if !slices.Contains(r.interrupted, int64(table)) {
				t.Suspect(table)
			}
		}
		if barren++; len(left) < len(pending) {
			barren = 0
		} else if barren == barrenRounds {
			return t.unreadable(left[0], r.failure)
		}
		pending = left
	}
	return nil
}

func (t *baseTaker) unreadable(table change.TableID, cause error) error {
	d := t.contents.Definitions[table]
	if cause != nil {
		return fmt.Errorf("could not read %v for a base snapshot: %w", d, cause)
	}
	return problem.New(problem.Diverged, "could not take a base snapshot: the rows and history of %v do not give its checksum at sync point %d", d, t.base.At.Number).
		WithHint(`Run "tidemark verify --deep".`)
}

func (t *baseTaker) storeManifest(ctx context.Context) error {
	// An attempt that was held up for longer than the retention has had its parts swept away.
	stored, err := t.archive.PartSizes(ctx, t.base)
	if err != nil {
		return err
	}
	for _, part := range t.manifest.Parts {
		if stored[part.Name] != part.Size {
			return problem.New(problem.Superseded, "could not finish a base snapshot: its part %s has gone", part.Name).
				WithHint("It is tried again by itself. retention.archive must be longer than a snapshot takes.")
		}
	}
	w, err := t.archive.Create(t.base.Key(), t.scratch)
	if err != nil {
		return err
	}
	defer w.Close()
	if err := w.Block(t.manifest); err != nil {
		return err
	}
	return w.Store(ctx)
}
