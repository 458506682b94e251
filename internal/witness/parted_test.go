package witness

import (
	"context"
	"errors"
	"os"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAMemberKnowsItsHistoryFromThatOfTheMajority(t *testing.T) {
	var written int64 // etcd takes a write between any two reads
	member := func(cluster uint64, ahead int64) readRevision {
		return func(context.Context) (*pb.ResponseHeader, error) {
			written++
			return &pb.ResponseHeader{ClusterId: cluster, Revision: 1000 + written + ahead}, nil
		}
	}
	silent := func(context.Context) (*pb.ResponseHeader, error) { return nil, errors.New("no answer") }
	well, ahead, behind := member(1, 0), member(1, 50), member(1, -50)
	for name, c := range map[string]struct {
		own   readRevision
		peers []readRevision
		want  bool
	}{
		"all agree":                      {well, []readRevision{well, well}, false},
		"it has more than the others":    {ahead, []readRevision{well, well}, true},
		"it has less":                    {behind, []readRevision{well, well}, true},
		"a peer has parted":              {well, []readRevision{ahead, well}, false},
		"one word against another":       {well, []readRevision{ahead, silent}, false},
		"the others are in another etcd": {well, []readRevision{member(2, 50), member(2, 50)}, false},
		"it is the only member":          {well, nil, false},
	} {
		if got := hasParted(t.Context(), c.own, c.peers); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
}

func TestMembersThatHaveLostTheirDisksSaySo(t *testing.T) {
	t.Parallel()
	r := newTrio(t)
	for _, i := range []int{0, 1} {
		r.stops[i]()
		pgtest.Must(t, os.RemoveAll(r.dir(i)))
	}
	r.start(0)
	r.start(1)
	etcd := openStore(t, r.cfg, "")
	pgtest.Eventually(t, "just those two say so", func() bool {
		lost := map[string]bool{}
		for _, m := range etcd.Members(r.within(callPatience)) {
			lost[m.Name] = m.Says(store.ErrMemberLostDisk)
		}
		return lost[r.cfg.Etcd[0].Name] && lost[r.cfg.Etcd[1].Name] && !lost[r.cfg.Etcd[2].Name]
	})
}
