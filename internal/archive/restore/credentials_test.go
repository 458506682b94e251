package restore_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// guidesPolicy reads the bucket policy of the reference. An access key is the name of its node.
func guidesPolicy(t *testing.T, deployment string) objectstore.Policy {
	guide, err := os.ReadFile("../../../docs/reference/archive.md")
	pgtest.Must(t, err)
	var policy struct {
		Statement []struct {
			Action, Resource []string
			Condition        struct{ StringLike map[string][]string }
		}
	}
	pgtest.Must(t, json.Unmarshal(regexp.MustCompile("(?s)```json\n(.*?)```").FindSubmatch(guide)[1], &policy))
	return func(node, action, key string) bool {
		fill := strings.NewReplacer("arn:aws:s3:::BUCKET/", "", "PREFIX/payments", "some/prefix/"+deployment, "n0", node)
		covers := func(pattern string) bool {
			return strings.HasPrefix(key, strings.TrimSuffix(fill.Replace(pattern), "*"))
		}
		for _, s := range policy.Statement {
			if slices.Contains(s.Action, action) && slices.ContainsFunc(slices.Concat(s.Resource, s.Condition.StringLike["s3:prefix"]), covers) {
				return true
			}
		}
		return false
	}
}

func TestAgentsNeedOnlyTheirOwnNodesCredentials(t *testing.T) {
	store := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Archive.URL, c.Archive.BaseEvery = store.URL, 3*time.Second }}, createNotes)
	ctx := t.Context()
	cfg, err := config.Load(s.ConfigPath())
	pgtest.Must(t, err)
	policy, root := guidesPolicy(t, cfg.Deployment), "some/prefix/"+cfg.Deployment
	for _, action := range []string{"s3:GetObject", "s3:PutObject", "s3:DeleteObject", "s3:ListBucket"} {
		writes := action == "s3:PutObject" || action == "s3:DeleteObject"
		if policy("n1", action, root+"/nodes/n0/bases/") || policy("n1", action, root+"/nodes/n10/bases/") ||
			writes && (policy("n1", action, root+"/holds/x") || policy("n1", action, root+"/hold-copies/x")) {
			t.Errorf("the policy allows too much of %s", action)
		}
	}
	var allowed sync.Map
	store.Enforce(func(node, action, key string) bool {
		permitted := policy(node, action, key)
		if permitted {
			allowed.Store(node+" "+action+" "+strings.Split(strings.TrimPrefix(key, root+"/"), "/")[0], true)
		} else if action != "s3:ListBucket" || key != root+"/nodes/" { // which is how a refill finds out that it is confined
			t.Errorf("%s was refused %s of %s", node, action, key)
		}
		return permitted
	})
	s.giveNodesCredentials()
	s.archived()
	held := s.fresh()
	s.archived()
	s.run(nil, "hold evidence --point", held.Number)
	pgtest.Must(t, errors.Join(s.Kill(ctx, "agent:west"), s.Start(ctx, "agent:west"))) // so that expiry is due
	for _, request := range []string{"n0 s3:PutObject nodes", "n1 s3:PutObject nodes", "n0 s3:GetObject holds"} {
		pgtest.Eventually(t, "the store has seen "+request, func() bool { _, seen := allowed.Load(request); return seen })
	}
	noted := s.note("confined")
	s.archived()
	s.run(nil, "archive check --hold evidence")

	t.Log("a node that has lost its disk is refilled at a failover, with its table of sync points")
	pgtest.Must(t, s.Kill(ctx, "east"))
	etcd := s.openEtcd()
	pgtest.Eventually(t, "the last sync point is archived", func() bool {
		runs := s.restorable()
		head, err := etcd.Head(ctx)
		return err == nil && len(runs) > 0 && runs[len(runs)-1].Has(head.Number)
	})
	pgtest.Must(t, s.EmptyDisk(ctx, "server:west-n0"))
	s.run(nil, "failover --yes --accept-loss")
	refilled := s.Leaders("west")[0]
	if s.digest(refilled, "shard_0000.notes") != noted.notes {
		t.Error("the refilled node lacks rows")
	}
	if has, err := trial.Ask[bool](ctx, refilled.AdminConninfo, `SELECT EXISTS (SELECT FROM tidemark.markers WHERE u = $1)`, int64(held.U)); !has {
		t.Errorf("the refilled node lacks earlier sync points: %v", err)
	}
}

func TestAStoreThatRefusesDeletionStopsNoArchivingAndNoSwitchover(t *testing.T) {
	store := objectstore.Start(t)
	s := startSite(t, rig.Options{Tune: func(c *config.Config) {
		c.Archive.URL, c.Archive.MergeAfter, c.Archive.Every = store.URL, time.Second, 200*time.Millisecond
		c.Retention.Archive = 8 * time.Second
	}}, createNotes)
	var refusals sync.Map
	store.Enforce(func(_, action, key string) bool {
		if action == "s3:DeleteObject" {
			refusals.Store(strings.Contains(key, "/segments/"), true)
		}
		return action != "s3:DeleteObject"
	})
	s.giveNodesCredentials()
	s.archived()
	pgtest.Eventually(t, "merging and expiry have both been refused", func() bool {
		_, merging := refusals.Load(true)
		_, expiry := refusals.Load(false)
		return merging && expiry
	})
	// A stall can outlast the retention.
	hold := func(name string) (m moment) {
		pgtest.Eventually(t, "a new sync point is archived and held", func() bool {
			m = s.note(name)
			code, _ := s.try(nil, "hold", name, "--point", m.Number)
			return code == 0
		})
		return m
	}
	before := hold("before")
	s.switchToWest()
	s.expect(before, hold("after"))
}

// giveNodesCredentials makes each node's name the access key of its agents.
func (s *site) giveNodesCredentials() {
	for _, node := range []string{"n0", "n1"} {
		pgtest.Must(s.T, os.WriteFile(s.ArchiveCredentialsPath(node), fmt.Appendf(nil, "[default]\naws_access_key_id = %s\naws_secret_access_key = unchecked\n", node), 0o600))
	}
	pgtest.Must(s.T, errors.Join(s.Kill(s.Context(), "agent:all"), s.Start(s.Context(), "agent:all")))
}
