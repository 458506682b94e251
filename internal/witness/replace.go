package witness

import (
	"context"
	"os"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/transport"
)

// replacePatience outlasts the few seconds for which etcd wants its members to have been in touch before it changes them.
const replacePatience = time.Minute

// rejoinAsNew takes a member that has lost its disk out of etcd, and adds it under a new id. Under the old one it could
// vote twice in a term, or deny an entry that it had acknowledged. It is safe to repeat until the member has started.
func rejoinAsNew(ctx context.Context, cfg *config.Config, t *transport.Transport, settings *embed.Config) error {
	if entries, _ := os.ReadDir(settings.Dir); len(entries) > 0 {
		return problem.New(problem.Refused, "cannot replace etcd member %q: it has data", settings.Name).
			WithHint("Start it without --replace. If the data is old or damaged, move %s away first.", settings.Dir)
	}
	settings.ClusterState = embed.ClusterStateFlagExisting
	others := slices.DeleteFunc(slices.Clone(cfg.Etcd), func(m config.EtcdMember) bool { return m.Name == settings.Name })
	ctx, cancel := context.WithTimeout(ctx, replacePatience)
	defer cancel()
	var err error
	for turn := 0; len(others) > 0 && ctx.Err() == nil; turn++ {
		if err = swapMember(ctx, t, others[turn%len(others)], settings.AdvertisePeerUrls[0].String()); err == nil {
			return nil
		}
		time.Sleep(250 * time.Millisecond)
	}
	return problem.New(problem.Unreachable, "could not replace etcd member %q", settings.Name).WithDetail("%v", err).
		WithHint("The other members must be up and in touch, and the old one stopped.")
}

func swapMember(ctx context.Context, t *transport.Transport, through config.EtcdMember, peerURL string) error {
	security, err := t.EtcdTLS(through)
	if err != nil {
		return err
	}
	c, err := clientv3.New(clientv3.Config{Endpoints: []string{through.Client}, TLS: security, Logger: zap.NewNop()})
	if err != nil {
		return err
	}
	defer c.Close()
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	list, err := c.MemberList(ctx)
	if err != nil {
		return err
	}
	for _, m := range list.Members {
		if !slices.Contains(m.PeerURLs, peerURL) {
			continue
		}
		if m.Name == "" { // an earlier try added it, and it has never run
			return nil
		}
		if _, err := c.MemberRemove(ctx, m.ID); err != nil {
			return err
		}
	}
	_, err = c.MemberAdd(ctx, []string{peerURL})
	return err
}
