package restore_test

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/archive/restore"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/payments"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The exit codes that the tests expect.
const (
	refused     = 4
	damaged     = 6
	noSuchPoint = 7
)

// site is a lab of two nodes under the payments load, and an empty cluster beside it.
type site struct {
	*testing.T
	*rig.Lab
	spare   *rig.Lab
	load    *trial.Load
	primary string
}

// startSite runs setup on n0 before replication starts.
func startSite(t *testing.T, options rig.Options, setup ...string) *site {
	t.Parallel()
	layout, tune := payments.Layout{Nodes: 2, Shards: 4, Accounts: 300, Seed: 1}, options.Tune
	options.Tune = func(c *config.Config) {
		c.Archive.MergeAfter = 24 * time.Hour // tests alter the files of segments, which must stay where they are
		if c.Archive.Every = 500 * time.Millisecond; tune != nil {
			tune(c)
		}
	}
	options.Shards, options.Populate = layout.Shards, func(ctx context.Context, lab *rig.Lab) error {
		return errors.Join(trial.Populate(layout)(ctx, lab), trial.Exec(ctx, lab.Leaders("east")[0].Conninfo, setup...))
	}
	s := &site{T: t, Lab: labtest.Start(t, options), primary: "east"}
	var err error
	s.spare, err = s.Spare(t.Context(), "spare")
	pgtest.Must(t, err)
	s.load, err = trial.StartLoad(t.Context(), s.Lab, payments.Load{Layout: layout, Rate: 100, Workers: 4}, "")
	pgtest.Must(t, err)
	t.Cleanup(func() { _ = s.load.Abort() })
	return s
}

func (s *site) write(sql ...string) {
	s.Helper()
	pgtest.Must(s.T, trial.Exec(s.Context(), s.Leaders(s.primary)[0].Conninfo, sql...))
}

func ask[T any](s *site, server rig.Server, sql string, args ...any) T {
	s.Helper()
	value, err := trial.Ask[T](s.Context(), server.AdminConninfo, sql, args...)
	pgtest.Must(s.T, err)
	return value
}

func (s *site) target() rig.Server { return s.spare.Leaders("east")[0] }

// try runs a command with --json, and gives its exit code and all that it said.
func (s *site) try(result any, args ...any) (code int, said string) {
	s.Helper()
	cmd := s.Tidemark(s.Context(), append(strings.Fields(fmt.Sprintln(args...)), "--json")...)
	var out, complaints bytes.Buffer
	cmd.Stdout, cmd.Stderr = &out, &complaints
	if err := cmd.Run(); err != nil && !errors.As(err, new(*exec.ExitError)) {
		s.Fatal(err)
	}
	if result != nil && out.Len() > 0 {
		pgtest.Must(s.T, json.NewDecoder(bytes.NewReader(out.Bytes())).Decode(result))
	}
	return cmd.ProcessState.ExitCode(), out.String() + complaints.String()
}

func (s *site) run(result any, args ...any) {
	s.Helper()
	if code, said := s.try(result, args...); code != 0 {
		s.Fatalf("%v ended with %d:\n%s", args, code, said)
	}
}

func (s *site) fails(want int, saying string, args ...any) {
	s.Helper()
	if code, said := s.try(nil, args...); code != want || !strings.Contains(said, saying) {
		s.Fatalf("%v should end with %d and say %q, and ended with %d:\n%s", args, want, saying, code, said)
	}
}

// fresh waits for a sync point that covers all that n0's primary has committed.
func (s *site) fresh() (m fleet.Marker) {
	s.Helper()
	clock := ask[int64](s, s.Leaders(s.primary)[0], `SELECT tidemark.clock()`)
	pgtest.Eventually(s.T, "a sync point covers the primary", func() bool {
		s.try(&m, "points --last 1")
		return int64(m.U) >= clock
	})
	return m
}

func (s *site) restorable() []archive.Run {
	var listing struct{ Restorable []archive.Run }
	s.run(&listing, "archive list")
	return listing.Restorable
}

// archived waits until a fresh sync point can be restored.
func (s *site) archived() fleet.Marker {
	s.Helper()
	m := s.fresh()
	pgtest.Eventually(s.T, "it is archived", func() bool {
		runs := s.restorable()
		return len(runs) > 0 && runs[len(runs)-1].Has(m.Number)
	})
	return m
}

// into empties the spare cluster, and gives the flag that names it.
func (s *site) into() string {
	s.Helper()
	pgtest.Must(s.T, trial.Empty(s.Context(), s.spare))
	return "--wait " + pgtest.Patience.String() + " --into " + s.spare.ConfigPath()
}

func (s *site) restore(m fleet.Marker, flags ...any) (r restore.Result) {
	s.Helper()
	if s.run(&r, append([]any{"restore --point", m.Number, s.into()}, flags...)...); r.Point != m.Number || r.Checksum != m.Checksum || r.Rows == 0 {
		s.Fatalf("restoring %+v gave %+v", m, r)
	}
	return r
}

// digest hashes a table with no help from Tidemark.
func (s *site) digest(server rig.Server, table string) string {
	s.Helper()
	return ask[string](s, server, `SELECT md5(coalesce(string_agg(t::text, ',' ORDER BY t::text), '')) FROM `+table+` t`)
}

// moment is a sync point, and a table that the load leaves alone as the primary had it then.
type moment struct {
	fleet.Marker
	notes string
}

const createNotes = `CREATE TABLE shard_0000.notes (id serial PRIMARY KEY, note text NOT NULL)`

func (s *site) note(text string) moment {
	s.Helper()
	pgtest.Must(s.T, trial.Until(s.Context(), pgtest.Patience, func(ctx context.Context) error {
		return trial.Exec(ctx, s.Leaders(s.primary)[0].Conninfo, `INSERT INTO shard_0000.notes (note) VALUES ('`+text+`')`)
	}))
	return moment{s.fresh(), s.digest(s.Leaders(s.primary)[0], "shard_0000.notes")}
}

func (s *site) expect(moments ...moment) {
	s.Helper()
	for _, m := range moments {
		if s.restore(m.Marker); s.digest(s.target(), "shard_0000.notes") != m.notes {
			s.Fatalf("the restore of sync point %d has other notes than the primary had", m.Number)
		}
	}
}
