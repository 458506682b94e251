package archiver

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A node's outline is the manifest of a base snapshot without the rows: its schema and its books at one batch. A node with no replica
// leaves that with its twin until its first base snapshot is stored. If it loses its disk before then, the twin has the rows, but perhaps
// under another schema. See RestoreOutline. No outline can be filled once a statement has destroyed its rows without logging them, so
// the node adds one for each batch with such a statement.

const (
	maxOutlineBytes = 256 << 20
	outlineTimeout  = 30 * time.Second
	outlineRetry    = 200 * time.Millisecond
	// maxOutlines are kept: the first, and the newest others.
	maxOutlines = 32
)

// Version 2.0 kept one outline, under formerOutlineContext.
var outlineContext, formerOutlineContext = []byte("outlines"), []byte("outline")

var errUnopened = errors.New("the outline that the twin keeps does not open")

// leaveOutline is for a node that needs a base snapshot from a U on. The batch that ends at u began above after. Sync points do not
// depend on the twin's state_dir, so a failure there is only logged.
func (a *Archiver) leaveOutline(ctx context.Context, q database.Querier, role fleet.Role, from, after, u fleet.Timestamp) error {
	outline, err := a.outlineAt(ctx, q, u)
	if database.ServerError(err).Code != "" {
		return err // it has ended the caller's transaction
	}
	ctx, cancel := context.WithTimeout(ctx, outlineTimeout)
	defer cancel()
	for again := outline != nil; again; {
		err = a.addOutline(ctx, role, outline, from, after)
		again = (wire.Unanswered(err) || problem.Has(err, problem.Unreachable)) && supervise.Pause(ctx, outlineRetry) == nil
	}
	if err != nil {
		a.log.Warn("could not leave the node's schema with its twin, which a lost disk would need until a base snapshot is stored", "error", err)
	}
	return nil
}

func (a *Archiver) leavesOutlines() bool {
	return a.Enabled() && len(a.config.Cluster(a.server.Cluster).Node(a.server.Node).Servers) == 1
}

// OutlineBatch is for a batch that changes the schema, and whose transaction is still open on conn. If it has destroyed rows that no base
// snapshot has, the twin gets its outline now, before any sync point can cover it.
func (a *Archiver) OutlineBatch(ctx context.Context, conn *pgx.Conn, role fleet.Role, after, u fleet.Timestamp) error {
	if !a.leavesOutlines() || role.Phase != fleet.Open || a.Copies().Restorable != 0 {
		return nil
	}
	from, err := UnbasedFrom(ctx, conn, role)
	if err != nil || from == 0 || u <= from {
		return err
	}
	var destroys bool
	err = conn.QueryRow(ctx, `
		SELECT EXISTS (SELECT FROM tidemark.discarded_tables WHERE u > $1) OR EXISTS (SELECT FROM tidemark.dropped_columns WHERE u > $1)`,
		int64(after)).Scan(&destroys)
	if destroys {
		return a.leaveOutline(ctx, conn, role, from, after, u)
	}
	return err
}

// outlineAt gives nil unless the node's history begins with a copy. Nothing may apply meanwhile.
func (a *Archiver) outlineAt(ctx context.Context, q database.Querier, u fleet.Timestamp) (*wire.BaseManifest, error) {
	t := &baseTaker{Archiver: a}
	schema, err := initcopy.CopiedSchema(ctx, q)
	if err != nil || schema == nil {
		return nil, err
	}
	if err := t.readBooks(ctx, q, fleet.Marker{U: u}, schema); err != nil {
		return nil, err
	}
	if t.manifest.SchemaChanges, err = schemaChanges(ctx, q, 0, u); err != nil {
		return nil, err
	}
	if err := t.seal(ctx, q, schema); err != nil {
		return nil, err
	}
	return t.manifest, nil
}

// addOutline drops the outlines of an earlier copy, and those of batches that were undone in favour of this one.
func (a *Archiver) addOutline(ctx context.Context, role fleet.Role, outline *wire.BaseManifest, from, after fleet.Timestamp) error {
	var all []*wire.BaseManifest
	if after != 0 {
		// The fleet's sync points wait for this, so the first answer will do.
		var first atomic.Pointer[[]*wire.BaseManifest]
		if err := a.withAnyTwin(ctx, role, func(ctx context.Context, twin wire.ArrearsClient) error {
			kept, err := a.outlinesOf(ctx, twin)
			if errors.Is(err, errUnopened) {
				err = nil // it is replaced: a new outline that opens serves for more than none
			}
			if err == nil {
				first.CompareAndSwap(nil, &kept)
			}
			return err
		}); err != nil {
			return err
		}
		all = *first.Load()
	}
	all = slices.DeleteFunc(all, func(other *wire.BaseManifest) bool {
		return other.Batch.U < int64(from) || other.Batch.U > int64(after) && other.Batch.U <= outline.Batch.U
	})
	all = append(all, outline)
	slices.SortFunc(all, byBatch)
	if len(all) > maxOutlines {
		all = slices.Delete(all, 1, 1+len(all)-maxOutlines)
	}
	plain, err := encodeOutlines(all)
	if err != nil {
		return err
	}
	keys, err := identity.NodeKeys(a.config, a.server)
	if err != nil {
		return err
	}
	sealed, err := keys.Seal(plain, outlineContext)
	if err != nil {
		return err
	}
	return a.withAnyTwin(ctx, role, func(ctx context.Context, twin wire.ArrearsClient) error { return sendOutline(ctx, twin, sealed) })
}

func byBatch(a, b *wire.BaseManifest) int { return cmp.Compare(a.Batch.U, b.Batch.U) }

// encodeOutlines takes from each outline the dump of the schema, if the one before has the same.
func encodeOutlines(all []*wire.BaseManifest) ([]byte, error) {
	var plain bytes.Buffer
	var schema *wire.CopySchema
	for _, outline := range all {
		stored := proto.CloneOf(outline)
		if proto.Equal(outline.Schema, schema) {
			stored.Schema = nil
		}
		schema = outline.Schema
		if _, err := protodelim.MarshalTo(&plain, stored); err != nil {
			return nil, err
		}
	}
	return plain.Bytes(), nil
}

func decodeOutlines(plain []byte) (all []*wire.BaseManifest) {
	var schema *wire.CopySchema
	for rest := bytes.NewReader(plain); ; {
		outline := &wire.BaseManifest{}
		if (protodelim.UnmarshalOptions{MaxSize: maxOutlineBytes}).UnmarshalFrom(rest, outline) != nil || outline.Batch == nil {
			return all
		}
		schema = cmp.Or(outline.Schema, schema)
		outline.Schema = proto.CloneOf(schema)
		all = append(all, outline)
	}
}

// withAnyTwin calls the agents of all the twin's servers, and returns as soon as one call has succeeded. The others go on.
func (a *Archiver) withAnyTwin(ctx context.Context, role fleet.Role, call func(context.Context, wire.ArrearsClient) error) (err error) {
	servers := a.config.Cluster(role.Primary).Node(a.server.Node).Servers
	ended := make(chan error, len(servers))
	for _, twin := range servers {
		go func() { ended <- a.withTwin(context.WithoutCancel(ctx), twin, call) }()
	}
	for range servers {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case err = <-ended:
		}
		if err == nil {
			break
		}
	}
	return err
}

func (a *Archiver) withTwin(ctx context.Context, twin config.Server, call func(context.Context, wire.ArrearsClient) error) error {
	ctx, cancel := context.WithTimeout(ctx, outlineTimeout)
	defer cancel()
	conn, err := a.Transport.Dial(twin.Address)
	if err != nil {
		return err
	}
	defer conn.Close()
	return wire.FromStatus(call(ctx, wire.NewArrearsClient(conn)))
}

func sendOutline(ctx context.Context, twin wire.ArrearsClient, sealed []byte) error {
	stream, err := twin.KeepOutline(ctx)
	if err != nil {
		return err
	}
	_ = sendInPieces(sealed, stream.Send) // a failed send shows its reason in the reply
	_, err = stream.CloseAndRecv()
	return err
}

func sendInPieces(data []byte, send func(*wire.SegmentPiece) error) error {
	for piece := range slices.Chunk(data, pieceBytes) {
		if err := send(&wire.SegmentPiece{Data: piece}); err != nil {
			return err
		}
	}
	return nil
}

func receiveOutline(next func() (*wire.SegmentPiece, error)) (sealed []byte, _ error) {
	for {
		piece, err := next()
		if err == io.EOF {
			return sealed, nil
		} else if err != nil {
			return nil, err
		}
		if sealed = append(sealed, piece.Data...); len(sealed) > maxOutlineBytes {
			return nil, problem.New(problem.Refused, "cannot take a node's schema of over %d bytes", maxOutlineBytes)
		}
	}
}

// Outlines gives those that the twin's servers keep, the oldest first. It fails only if none of the servers answers.
func (a *Archiver) Outlines(ctx context.Context, role fleet.Role) (all []*wire.BaseManifest, err error) {
	answered := false
	for _, twin := range a.config.Cluster(role.Primary).Node(a.server.Node).Servers {
		err = a.withTwin(ctx, twin, func(ctx context.Context, twin wire.ArrearsClient) error {
			kept, err := a.outlinesOf(ctx, twin)
			if len(kept) > 0 && (len(all) == 0 || byBatch(kept[len(kept)-1], all[len(all)-1]) > 0) {
				all = kept
			}
			return err
		})
		answered = answered || err == nil
	}
	if answered {
		err = nil
	}
	return all, err
}

func (a *Archiver) outlinesOf(ctx context.Context, twin wire.ArrearsClient) ([]*wire.BaseManifest, error) {
	keys, err := identity.NodeKeys(a.config, a.server)
	if err != nil {
		return nil, err
	}
	stream, err := twin.Outline(ctx, &wire.ArrearsRequest{})
	if err != nil {
		return nil, err
	}
	sealed, err := receiveOutline(stream.Recv)
	if err != nil || len(sealed) == 0 {
		return nil, err
	}
	return openOutlines(keys, sealed)
}

// openOutlines fails for a file that does not open, since only a key may be missing.
func openOutlines(keys sealing.Ring, sealed []byte) ([]*wire.BaseManifest, error) {
	plain, err := keys.Open(sealed, outlineContext)
	if err == nil {
		return decodeOutlines(plain), nil
	}
	only := &wire.BaseManifest{}
	if plain, err := keys.Open(sealed, formerOutlineContext); err == nil && proto.Unmarshal(plain, only) == nil && only.Batch != nil {
		return []*wire.BaseManifest{only}, nil
	}
	return nil, fmt.Errorf("%w: %w", errUnopened, err)
}

func (a *Archiver) outlineFile() string {
	return filepath.Join(a.config.StateDir, string(a.server.Name), "outline")
}

// KeepOutline implements wire.ArrearsServer.
func (d *debtor) KeepOutline(stream wire.Arrears_KeepOutlineServer) error {
	sealed, err := receiveOutline(stream.Recv)
	if err == nil {
		err = durable.WriteFile(d.outlineFile(), sealed, 0o600)
	}
	if err != nil {
		return err
	}
	return stream.SendAndClose(&wire.ArrearsRequest{})
}

// Outline implements wire.ArrearsServer.
func (d *debtor) Outline(_ *wire.ArrearsRequest, stream wire.Arrears_OutlineServer) error {
	sealed, err := os.ReadFile(d.outlineFile())
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return sendInPieces(sealed, stream.Send)
}
