package store

import (
	"context"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/fileutil"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/durable"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A member of etcd that starts with an old disk cannot tell what it has forgotten, and the peer that knows may be down. But what was
// committed has also been confirmed to some client. So "tidemark witness" puts a receipt on each reply, which says how far etcd's log
// was committed. Agents and coordinators keep their latest, and show it to any member that starts (internal/witness/gate.go).
//
// An etcd that is not run by "tidemark witness" gives no receipts, and then nothing here does anything.

const (
	// The file is one sector, so that it is written whole or not at all. It holds the CRC-32 of the rest, a byte each for the version
	// and the length, and a wire.Receipt.
	receiptFileBytes = 512
	receiptHeader    = 4 + 1 + 1
	receiptVersion   = 1
	// syncReceiptEvery is how much a loss of power may take the receipt back. A crash of the process alone takes nothing.
	syncReceiptEvery = time.Second
)

// receipts holds the latest receipt that a Store has had.
type receipts struct {
	wire.UnimplementedReceiptsServer
	changed chan struct{} // holds a token while the file is behind
	shown   atomic.Bool   // since KeepReceipt

	mu     sync.Mutex
	latest *wire.Receipt
}

// Latest implements wire.ReceiptsServer.
func (r *receipts) Latest(context.Context, *wire.LatestReceiptRequest) (*wire.Receipt, error) {
	return r.get(), nil
}

func (r *receipts) get() *wire.Receipt {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.latest
}

// take is for a receipt of the cluster that the Store keeps to. Positions in two clusters cannot be compared.
func (r *receipts) take(receipt *wire.Receipt) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if receipt.Cluster != r.latest.GetCluster() || receipt.After(r.latest) {
		r.latest = receipt
		select {
		case r.changed <- struct{}{}:
		default:
		}
	}
}

// exchangeReceipts takes the receipt from a reply before the caller can act on that reply. An agent or a coordinator also sends its latest
// with each request, for a member that is starting and cannot reach it. So a member hears the same processes whichever side calls.
func (s *Store) exchangeReceipts(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
	if latest := s.receipts.get(); latest != nil && s.receipts.shown.Load() {
		key, value := latest.Pair()
		ctx = metadata.AppendToOutgoingContext(ctx, key, value)
	}
	var trailer metadata.MD
	err := call(ctx, method, request, reply, conn, append(options, grpc.Trailer(&trailer))...)
	if receipt := wire.ReceiptIn(trailer); receipt != nil && s.bound.keepsTo(receipt.Cluster) {
		s.receipts.take(receipt)
	}
	return err
}

// KeepReceipt has a server show the Store's latest receipt, and keeps that in a folder until ctx ends. It first takes up the one that
// an earlier process left there. Nothing waits for the folder after that, and if it cannot be written, memory has to do.
func (s *Store) KeepReceipt(ctx context.Context, server *grpc.Server, dir string, log *slog.Logger) error {
	wire.RegisterReceiptsServer(server, &s.receipts)
	s.receipts.shown.Store(true)
	warn := func(err error) {
		log.Warn("could not store etcd's receipt, so after a restart this process cannot hold back a member of etcd that has an old disk", "error", err)
	}
	path := filepath.Join(dir, "etcd-receipt")
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		warn(err)
		return nil
	}
	sector := make([]byte, receiptFileBytes)
	copy(sector, text)
	stored, known := parseReceipt(sector)
	if !known {
		return problem.Newer(path)
	}
	s.receipts.mu.Lock()
	if now := s.receipts.latest; now == nil || now.Cluster == stored.GetCluster() && stored.After(now) {
		s.receipts.latest = stored
	}
	s.receipts.mu.Unlock()
	go func() {
		if err := s.receipts.keep(ctx, path); err != nil {
			warn(err)
		}
	}()
	return nil
}

// keep makes the file only when it has a receipt to store, so a process that was started before its deployment's upgrade leaves none.
func (r *receipts) keep(ctx context.Context, path string) error {
	select {
	case <-ctx.Done():
		return nil
	case <-r.changed:
	}
	file, err := openReceipt(path)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.WriteAt(formatReceipt(r.get()), 0)
	ticks := time.NewTicker(syncReceiptEvery)
	defer ticks.Stop()
	for unsynced := true; err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-r.changed:
			_, err = file.WriteAt(formatReceipt(r.get()), 0)
			unsynced = true
		case <-ticks.C:
			if unsynced {
				unsynced, err = false, fileutil.Fdatasync(file)
			}
		}
	}
	return err
}

func openReceipt(path string) (*os.File, error) {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := durable.SyncFolder(filepath.Dir(path)); err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

func formatReceipt(receipt *wire.Receipt) []byte {
	text, _ := proto.Marshal(receipt) // numbers and bytes always encode
	sector := make([]byte, receiptFileBytes)
	sector[4], sector[5] = receiptVersion, byte(copy(sector[receiptHeader:], text))
	binary.BigEndian.PutUint32(sector, crc32.ChecksumIEEE(sector[4:]))
	return sector
}

// parseReceipt gives nil for a sector that is empty or damaged. known is false for a sound one of another version.
func parseReceipt(sector []byte) (receipt *wire.Receipt, known bool) {
	if binary.BigEndian.Uint32(sector) != crc32.ChecksumIEEE(sector[4:]) {
		return nil, true
	}
	if sector[4] != receiptVersion {
		return nil, false
	}
	if receipt = new(wire.Receipt); proto.Unmarshal(sector[receiptHeader:][:sector[5]], receipt) != nil {
		return nil, true
	}
	return receipt, true
}
