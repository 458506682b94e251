package store

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

// HookRun is how far a hook has come for the handoff that begins an epoch.
type HookRun struct {
	Name config.HookName `json:"name"`
	// By is the process that took the hook on last. While Running, it writes the record again and again, to show that it is alive.
	By      string `json:"by"`
	Running bool   `json:"running"`
	Done    bool   `json:"done"`
	// Since is when the first process took it on, by that one's wall clock.
	Since time.Time `json:"since"`
	// Failure is the last of the Failures.
	Failures int    `json:"failures"`
	Failure  string `json:"failure,omitempty"`

	Revision int64 `json:"-"`
}

func (s *Store) hookKey(epoch fleet.Epoch, name config.HookName) string {
	return s.epochPrefix(epoch) + "hooks/" + string(name)
}

// WatchHook yields a hook's record. It is zero until a process takes the hook on.
func (s *Store) WatchHook(ctx context.Context, epoch fleet.Epoch, name config.HookName) <-chan HookRun {
	return watch(ctx, s, s.hookKey(epoch, name), func(r *HookRun, revision int64) { r.Revision = revision })
}

// SwapHook stores a record unless another has replaced the one of its Revision. It gives that and the role record as they then stand.
func (s *Store) SwapHook(ctx context.Context, epoch fleet.Epoch, next HookRun) (now HookRun, role fleet.Role, stored bool, err error) {
	key := s.hookKey(epoch, next.Name)
	reads := []clientv3.Op{clientv3.OpGet(key), clientv3.OpGet(s.roleKey())}
	reply, err := s.txn(ctx, []clientv3.Cmp{unchanged(key, next.Revision)}, append([]clientv3.Op{put(key, next)}, reads...), reads...)
	if err != nil {
		return now, role, false, err
	}
	first := len(reply.Responses) - len(reads)
	if now.Revision, err = decodeReply(reply, first, &now); err == nil {
		role.Revision, err = decodeReply(reply, first+1, &role)
	}
	return now, role, reply.Succeeded, err
}

// HookRuns reads the records of an epoch's hooks.
func (s *Store) HookRuns(ctx context.Context, epoch fleet.Epoch) ([]HookRun, error) {
	reply, err := s.txn(ctx, nil, []clientv3.Op{clientv3.OpGet(s.hookKey(epoch, ""), clientv3.WithPrefix())})
	if err != nil {
		return nil, err
	}
	found := reply.Responses[0].GetResponseRange().GetKvs()
	runs := make([]HookRun, len(found))
	for i, kv := range found {
		if err := decode(kv.Key, kv.Value, &runs[i]); err != nil {
			return nil, err
		}
	}
	return runs, nil
}
