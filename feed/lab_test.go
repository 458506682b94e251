package feed_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

var must = pgtest.Must

// fleet has shard_0000 and shard_0001 on node n0, and the next two on n1. Each has ten accounts.
type fleet struct {
	*rig.Lab
	t       *testing.T
	layout  payments.Layout
	primary string
}

func start(t *testing.T, reserve int, tune func(*config.Config)) *fleet {
	t.Parallel()
	layout := payments.Layout{Nodes: 2, Shards: 4, Accounts: 10, Seed: 1}
	lab := labtest.Start(t, rig.Options{Nodes: 2, Reserve: reserve, Shards: 4, RTT: 2 * time.Millisecond, Populate: trial.Populate(layout), Tune: tune})
	return &fleet{lab, t, layout, "east"}
}

// on runs statements on a node of the primary, each in its own transaction.
func (f *fleet) on(node int, statements ...string) {
	f.t.Helper()
	f.awaitWritable()
	must(f.t, trial.Exec(f.t.Context(), f.Leaders(f.primary)[node].Conninfo, statements...))
}

func (f *fleet) awaitWritable() {
	for _, server := range f.Leaders(f.primary) {
		pgtest.Eventually(f.t, server.Name+" takes writes", func() bool {
			writable, _ := trial.Ask[bool](f.t.Context(), server.AdminConninfo, "SELECT writable FROM tidemark.state()")
			return writable
		})
	}
}

func (f *fleet) tidemark(args ...string) []byte {
	f.t.Helper()
	out, err := f.Output(f.t.Context(), args...)
	must(f.t, err)
	return out
}

type point struct {
	Number uint64
	U      int64 `json:"u,string"`
	D      int64 `json:"d,string"`
}

func (p point) String() string { return fmt.Sprint(p.Number) }

// point waits for a sync point that has all commits so far.
func (f *fleet) point() (p point) {
	f.t.Helper()
	f.awaitWritable()
	var latest int64
	for _, server := range f.Leaders(f.primary) {
		clock, err := trial.Ask[int64](f.t.Context(), server.Conninfo, "SELECT tidemark.clock()")
		must(f.t, err)
		latest = max(latest, clock)
	}
	pgtest.Eventually(f.t, "a sync point has all commits", func() bool {
		out, _ := f.Output(f.t.Context(), "points", "--last", "1", "--json")
		return json.Unmarshal(out, &p) == nil && p.U >= latest
	})
	return p
}

func (f *fleet) awaitArchived(p point) {
	f.tidemark("archive", "check", "--through", p.String())
}

type line struct {
	Type, ID  string
	Timestamp int64 `json:"timestamp,string"`
	Number    uint64
	BackTo    uint64 `json:"back_to"`
	Changes   []struct {
		Node, Schema, Table, Op, SQL string
		Before, After                json.RawMessage
		Unchanged                    []string
	}
}

func parse(t *testing.T, out []byte) (lines []line) {
	t.Helper()
	for text := range bytes.Lines(out) {
		var l line
		must(t, json.Unmarshal(text, &l))
		lines = append(lines, l)
	}
	return lines
}

// story has a line for each commit and each undo.
func story(lines []line) string {
	var told []string
	for _, l := range lines {
		var changes []string
		for _, c := range l.Changes {
			words := []string{c.Node, c.Op, strings.Trim(c.Schema+"."+c.Table, "."), string(c.Before), string(c.After), c.SQL, strings.Join(c.Unchanged, ",")}
			changes = append(changes, strings.Join(strings.Fields(strings.NewReplacer(`"`, "", " null", " ").Replace(strings.Join(words, " "))), " "))
		}
		if l.Type == "undo" {
			changes = []string{fmt.Sprint("undo ", l.BackTo)}
		}
		if changes != nil {
			told = append(told, strings.Join(changes, " | "))
		}
	}
	return strings.Join(told, "\n")
}

func (f *fleet) feed(after, to point, args ...string) []byte {
	f.t.Helper()
	return f.tidemark(append([]string{"feed", "--after-point", after.String(), "--to-point", to.String()}, args...)...)
}

func (f *fleet) expect(out []byte, want string) {
	f.t.Helper()
	want = strings.ReplaceAll(strings.TrimSpace(want), "\t", "")
	if got := story(parse(f.t, out)); got != want {
		f.t.Errorf("the feed is\n%s\nand should be\n%s", got, want)
	}
}

// fails gives what the command printed before it failed.
func (f *fleet) fails(code int, says string, args ...string) []byte {
	f.t.Helper()
	out, err := f.Tidemark(f.t.Context(), args...).Output()
	if exit, _ := errors.AsType[*exec.ExitError](err); exit == nil {
		f.t.Errorf("%v did not fail: %v", args, err)
	} else if exit.ExitCode() != code || !bytes.Contains(exit.Stderr, []byte(says)) {
		f.t.Errorf("%v should exit with %d and say %q, but gave %v: %s", args, code, says, err, exit.Stderr)
	}
	return out
}

// follow starts one "feed --follow". What it gives waits for a sync point, and gives all that was printed up to that.
func (f *fleet) follow(after point) (through func(point) []byte) {
	ctx, cancel := context.WithCancel(f.t.Context())
	cmd := f.Tidemark(ctx, "feed", "--follow", "--after-point", after.String())
	var complaints bytes.Buffer
	cmd.Stderr = &complaints
	pipe, err := cmd.StdoutPipe()
	must(f.t, err)
	must(f.t, cmd.Start())
	var mu sync.Mutex
	var out []byte
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for lines := bufio.NewScanner(pipe); lines.Scan(); {
			mu.Lock()
			out = append(append(out, lines.Bytes()...), '\n')
			mu.Unlock()
		}
		_ = cmd.Wait()
	}()
	f.t.Cleanup(func() {
		cancel()
		if <-ended; f.t.Failed() {
			f.t.Logf("the follower said: %s", &complaints)
		}
	})
	return func(p point) (found []byte) {
		f.t.Helper()
		pgtest.Eventually(f.t, "the follower reaches sync point "+p.String(), func() bool {
			mu.Lock()
			defer mu.Unlock()
			if at := bytes.Index(out, fmt.Appendf(nil, `{"type":"point","number":%d,`, p.Number)); at >= 0 {
				found = bytes.Clone(out[:at+bytes.IndexByte(out[at:], '\n')+1])
				return true
			}
			select {
			case <-ended:
				f.t.Fatal("the follower has ended")
			default:
			}
			return false
		})
		return found
	}
}
