package witness

import (
	"context"
	"fmt"
	"net/url"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
)

// WithScratch runs an empty etcd inside this process while work runs. It is no part of the deployment: its files and its only socket
// are in a temporary folder that no other user can enter.
func WithScratch(ctx context.Context, work func(endpoint string) error) error {
	dir, err := os.MkdirTemp("", "tidemark")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	socket := url.URL{Scheme: "unix", Path: filepath.Join(dir, "s")}
	s := embed.NewConfig()
	s.Dir, s.UnsafeNoFsync = filepath.Join(dir, "etcd"), true
	s.ListenClientUrls, s.ListenPeerUrls = []url.URL{socket}, nil
	s.TickMs, s.ElectionMs = 10, 100
	s.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	etcd, err := embed.StartEtcd(s)
	if err != nil {
		return fmt.Errorf("could not start a temporary etcd in %s: %w", dir, err)
	}
	defer etcd.Close()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-etcd.Server.ReadyNotify():
		return work(socket.String())
	}
}
