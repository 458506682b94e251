package handoff_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// breakSecondSpools restarts some processes with a file in the place of that folder.
func (o operator) breakSecondSpools(target string, names ...string) (mend func()) {
	each := func(do func(path string) error) {
		for _, name := range names {
			pgtest.Must(o.t, do(filepath.Join(o.Dir, "state", name, "second")))
		}
	}
	pgtest.Must(o.t, o.Kill(o.t.Context(), target))
	each(func(path string) error { return errors.Join(os.RemoveAll(path), os.WriteFile(path, nil, 0o600)) })
	pgtest.Must(o.t, o.Start(o.t.Context(), target))
	return func() { each(os.Remove) }
}

func TestOneDiskOfTheStandbyIsNotTakenForTwo(t *testing.T) {
	o := start(t, rig.Options{Nodes: 1, Shards: 1})
	ctx := t.Context()
	o.write(`CREATE TABLE public.paid (amount int)`)
	pay := func() error {
		return trial.Exec(ctx, o.Leaders("east")[0].Conninfo, `SET tidemark.max_loss = 0`, `INSERT INTO public.paid VALUES (1)`)
	}
	statusSays := func(words string) bool {
		out, _ := o.Tidemark(ctx, "status", "--json").Output()
		return strings.Contains(string(out), words)
	}
	pgtest.Eventually(t, "a commit is on two machines", func() bool { return pay() == nil })

	t.Log("nothing is secured while no partner answers")
	mendPartners := o.breakSecondSpools("coordinator:west", "west-c0", "west-c1")
	clock := fleet.Timestamp(o.ask("east", 0, "SELECT tidemark.clock()"))
	pgtest.Eventually(t, "status says what sync points wait for", func() bool {
		says := statusSays("sync points wait for a second machine")
		if secured, _ := o.store.Secured(ctx); secured.Through > clock && !statusSays("secured_alone") {
			t.Fatal("the watermark has passed a commit that no partner has")
		}
		return says
	})

	t.Log("a node that is known to be alone has sync points, and they release no reply")
	mendLeader := o.breakSecondSpools("agent:west-n0", o.Leaders("west")[0].Name)
	mendPartners()
	o.awaitPoint("east")
	pgtest.Eventually(t, "the commit is refused, and status says why", func() bool {
		err := pay()
		if err == nil {
			t.Fatal("a commit with max_loss = 0 was acknowledged from one disk")
		}
		return strings.Contains(err.Error(), "TM001") && statusSays("refused, because only one machine")
	})
	mendLeader()
	pgtest.Eventually(t, "a commit is on two machines again", func() bool { return pay() == nil })
}
