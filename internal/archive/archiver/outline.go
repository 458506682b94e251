package archiver

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A node's outline is the manifest of a base snapshot without the rows: its schema and its books at one batch. A node with no replica
// leaves that with its twin until its first base snapshot is stored. If it loses its disk before then, the twin has the rows, but perhaps
// under another schema. See RestoreOutline.

const (
	maxOutlineBytes = 256 << 20
	outlineTimeout  = 30 * time.Second
)

var outlineContext = []byte("outline")

// leaveOutline is for a node that needs a base snapshot. Sync points do not depend on the twin's state_dir, so a failure is only logged.
func (a *Archiver) leaveOutline(ctx context.Context, conn *pgx.Conn, role fleet.Role, u fleet.Timestamp) {
	if !a.Enabled() || len(a.config.Cluster(a.server.Cluster).Node(a.server.Node).Servers) > 1 || a.outlined.Load() == int64(u) {
		return
	}
	sealed, err := a.outlineAt(ctx, conn, u)
	if err == nil && sealed != nil {
		err = a.withAnyTwin(ctx, role, func(ctx context.Context, twin wire.ArrearsClient) error { return sendOutline(ctx, twin, sealed) })
	}
	if err != nil {
		a.log.Warn("could not leave the node's schema with its twin, which a lost disk would need until a base snapshot is stored", "error", err)
		return
	}
	a.outlined.Store(int64(u))
}

// renewOutline follows the statements that destroy rows without logging them, since no earlier outline can be filled any more.
func (a *Archiver) renewOutline(ctx context.Context, conn *pgx.Conn, role fleet.Role) error {
	from, err := UnbasedFrom(ctx, conn, role)
	if err != nil || from == 0 {
		return err
	}
	var u fleet.Timestamp
	err = conn.QueryRow(ctx, `SELECT greatest(0, (SELECT max(u) FROM tidemark.discarded_tables), (SELECT max(u) FROM tidemark.dropped_columns))`).Scan(&u)
	if err == nil && u > max(from, fleet.Timestamp(a.outlined.Load())) {
		a.leaveOutline(ctx, conn, role, u)
	}
	return err
}

// outlineAt gives nil unless the node's history begins with a copy.
func (a *Archiver) outlineAt(ctx context.Context, conn *pgx.Conn, u fleet.Timestamp) ([]byte, error) {
	t := &baseTaker{Archiver: a}
	if err := readHistory(ctx, conn, func(tx pgx.Tx) error {
		schema, err := initcopy.CopiedSchema(ctx, tx)
		if err != nil || schema == nil {
			return err
		}
		if err := t.readBooks(ctx, tx, fleet.Marker{U: u}, schema); err != nil {
			return err
		}
		if t.manifest.SchemaChanges, err = schemaChanges(ctx, tx, 0, u); err != nil {
			return err
		}
		return t.seal(ctx, tx, schema)
	}); err != nil || t.manifest == nil {
		return nil, err
	}
	plain, err := proto.Marshal(t.manifest)
	if err != nil {
		return nil, err
	}
	keys, err := identity.NodeKeys(a.config, a.server)
	if err != nil {
		return nil, err
	}
	return keys.Seal(plain, outlineContext)
}

// withAnyTwin calls the agents of all the twin's servers, and returns as soon as one call has succeeded. The others go on.
func (a *Archiver) withAnyTwin(ctx context.Context, role fleet.Role, call func(context.Context, wire.ArrearsClient) error) (err error) {
	servers := a.config.Cluster(role.Primary).Node(a.server.Node).Servers
	ended := make(chan error, len(servers))
	for _, twin := range servers {
		go func() { ended <- a.withTwin(ctx, twin, call) }()
	}
	for range servers {
		if err = <-ended; err == nil {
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

// Outline gives the newest that any server of the twin keeps, or nil. It fails only if none of them answers.
func (a *Archiver) Outline(ctx context.Context, role fleet.Role) (newest *wire.BaseManifest, err error) {
	keys, err := identity.NodeKeys(a.config, a.server)
	if err != nil {
		return nil, err
	}
	answered := false
	for _, twin := range a.config.Cluster(role.Primary).Node(a.server.Node).Servers {
		var sealed []byte
		err = a.withTwin(ctx, twin, func(ctx context.Context, twin wire.ArrearsClient) error {
			stream, err := twin.Outline(ctx, &wire.ArrearsRequest{})
			if err == nil {
				sealed, err = receiveOutline(stream.Recv)
			}
			return err
		})
		answered = answered || err == nil
		outline := &wire.BaseManifest{}
		if plain, err := keys.Open(sealed, outlineContext); err == nil && proto.Unmarshal(plain, outline) == nil && outline.Batch.GetU() > newest.GetBatch().GetU() {
			newest = outline
		}
	}
	if answered {
		err = nil
	}
	return newest, err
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
