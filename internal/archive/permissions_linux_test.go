package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive/bucket"
	"github.com/tidemark-db/tidemark/internal/fleet"
)

const (
	nodeUser, otherNodeUser, operatorUser, auditorUser = 60001, 60002, 60003, 60004
	nodesGroup, readersGroup                           = 60010, 60011
)

// as gives the bucket that a user sees. The kernel checks each access, since the whole process becomes that user meanwhile.
func as(b bucket.Bucket, user, group int) bucket.Bucket { return impersonated{b, user, group} }

type impersonated struct {
	bucket      bucket.Bucket
	user, group int
}

// impersonation is held while the process is another user.
var impersonation sync.Mutex

func (i impersonated) do(access func()) {
	impersonation.Lock()
	defer impersonation.Unlock()
	if err := errors.Join(syscall.Setegid(i.group), syscall.Seteuid(i.user)); err != nil {
		panic(err)
	}
	access()
	if err := errors.Join(syscall.Seteuid(0), syscall.Setegid(0)); err != nil {
		panic(err)
	}
}

func (i impersonated) Put(ctx context.Context, key string, content io.Reader, size int64) (err error) {
	i.do(func() { err = i.bucket.Put(ctx, key, content, size) })
	return err
}

func (i impersonated) Get(ctx context.Context, key string) (content io.ReadCloser, err error) {
	i.do(func() { content, err = i.bucket.Get(ctx, key) })
	return content, err
}

func (i impersonated) GetRange(ctx context.Context, key string, offset, length int64) (content io.ReadCloser, err error) {
	i.do(func() { content, err = i.bucket.GetRange(ctx, key, offset, length) })
	return content, err
}

func (i impersonated) ListBetween(ctx context.Context, folder, after, before string) (entries []bucket.Entry, err error) {
	i.do(func() { entries, err = i.bucket.ListBetween(ctx, folder, after, before) })
	return entries, err
}

func (i impersonated) List(ctx context.Context, folder string) (entries []bucket.Entry, err error) {
	i.do(func() { entries, err = i.bucket.List(ctx, folder) })
	return entries, err
}

func (i impersonated) Delete(ctx context.Context, key string) (err error) {
	i.do(func() { err = i.bucket.Delete(ctx, key) })
	return err
}

// followGuide makes a folder for the nodes n0 and n1 with the commands of the reference.
func followGuide(t *testing.T) bucket.Bucket {
	guide, err := os.ReadFile("../../docs/reference/archive.md")
	must(t, err)
	// Other users may be unable to reach TMPDIR.
	root, err := os.MkdirTemp("/tmp", "archive-")
	must(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(root) })
	must(t, os.Chmod(root, 0o755))
	script := regexp.MustCompile("(?s)```sh\n(.*?)```").FindStringSubmatch(string(guide))[1]
	script += strings.ReplaceAll(regexp.MustCompile(".*tidemark-n0.*").FindString(script), "n0", "n1")
	script = strings.NewReplacer("/mnt/archive", root, "tidemark-n0", fmt.Sprint(nodeUser), "tidemark-n1", fmt.Sprint(otherNodeUser),
		"tidemark-operator", fmt.Sprint(operatorUser), "tidemark-nodes", fmt.Sprint(nodesGroup), "tidemark-readers", fmt.Sprint(readersGroup)).Replace(script)
	if said, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	b, err := bucket.Open("file://" + root)
	must(t, err)
	return b
}

func TestAFoldersPermissionsKeepANodeToItsOwnObjects(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can act as several users")
	}
	// No other test may run in a process that changes its user.
	const alone = "TIDEMARK_TEST_ALONE"
	if os.Getenv(alone) == "" {
		t.Parallel()
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), alone+"=1")
		if said, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, said)
		}
		return
	}
	ctx, folder, now := t.Context(), followGuide(t), time.Now()
	own, other := New(as(folder, nodeUser, nodesGroup), "payments"), New(as(folder, otherNodeUser, nodesGroup), "payments")
	operator, auditor := New(as(folder, operatorUser, readersGroup), "payments"), New(as(folder, auditorUser, readersGroup), "payments")
	put := func(a *Archive, key string) error {
		return a.bucket.Put(ctx, path.Join(a.root, key), strings.NewReader(""), 0)
	}
	for node, a := range map[fleet.NodeName]*Archive{"n0": own, "n1": other} {
		for from := 1; from < lastPoint; from += 10 {
			must(t, put(a, Base{Node: node, At: point(from)}.Key()))
			must(t, put(a, Segment{Node: node, From: point(from), To: point(from + 10)}.Key()))
		}
		must(t, a.KeepFork(ctx, node, fleet.Marker{Number: 70, BackTo: 1}, t.TempDir()))
	}
	held := Hold{Point: point(5), Name: "held"}
	must(t, operator.Place(ctx, held))
	must(t, operator.Place(ctx, Hold{Point: point(25), Name: "lapsed", Until: point(lastPoint).U.Time().Add(-time.Hour)}))

	theirs := Base{Node: "n1", At: point(1)}.Key()
	_, read := own.bucket.Get(ctx, path.Join(own.root, theirs))
	_, listed := own.Catalog(ctx, "n1")
	for what, err := range map[string]error{
		"reading another node's object": read, "listing them": listed, "deleting one": own.delete(ctx, theirs),
		"writing one": put(own, Base{Node: "n1", At: point(2)}.Key()), "making up a node": put(own, Base{Node: "n2", At: point(2)}.Key()),
		"deleting a hold": own.delete(ctx, held.key()), "deleting its copy": own.delete(ctx, held.copyKey()),
		"placing one": own.Place(ctx, Hold{Point: point(55), Name: "mine"}), "an auditor's deleting": auditor.delete(ctx, theirs),
	} {
		if !errors.Is(err, fs.ErrPermission) {
			t.Errorf("%s gave %v", what, err)
		}
	}

	_, err := own.Expire(ctx, "n0", 10*time.Second, now)
	must(t, err)
	view, err := own.ViewFor(ctx, "n0")
	must(t, err)
	view, err = view.BackTo(ctx, 1)
	must(t, err)
	if got, want := view.Catalogs[0].Restorable(), []Run{{point(1), point(11)}, {point(51), point(61)}}; len(view.Catalogs) != 1 || !slices.Equal(got, want) {
		t.Errorf("after expiry the node has %v", got)
	}
	view, err = auditor.View(ctx)
	must(t, err)
	if _, err := view.fork(ctx, "n1", 70); err != nil || len(view.Catalogs) != 2 {
		t.Errorf("the auditor sees %d nodes, and reading gave %v", len(view.Catalogs), err)
	}
}
