package archiver

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

// archiveNotes is an etcd that has only the notes on one cluster's archive.
type archiveNotes struct {
	Ledger
	notes map[fleet.NodeName]string
}

func (a archiveNotes) NoteArchive(_ context.Context, _ fleet.ClusterName, node fleet.NodeName, address string) error {
	a.notes[node] = address
	return nil
}

func (a archiveNotes) ArchiveUsers(_ context.Context, _ fleet.ClusterName, address string) (nodes []fleet.NodeName, err error) {
	for node, noted := range a.notes {
		if noted == address {
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

// newShift is a standby's, with an archive in a folder and no server.
func newShift(t *testing.T, folder string) *shift {
	cfg := &config.Config{Deployment: "d", StateDir: t.TempDir(), Archive: config.Archive{URL: "file://" + folder}}
	server := config.Server{Name: "west-n0", Cluster: "west", Node: "n0", Conninfo: "host=" + t.TempDir()}
	pgtest.Must(t, os.Mkdir(filepath.Join(cfg.StateDir, "west-n0"), 0o700))
	store, err := archive.Open(cfg)
	pgtest.Must(t, err)
	return &shift{Archiver: New(cfg, server, archiveNotes{notes: map[fleet.NodeName]string{}}, slog.Default()), role: fleet.Role{Primary: "east", Standby: "west"}, archive: store}
}

func TestAnEmptyFolderDoesNotPassForTheArchive(t *testing.T) {
	mount := t.TempDir()
	s := newShift(t, mount)
	pgtest.Must(t, s.survey(t.Context()))
	away := filepath.Join(t.TempDir(), "away")
	pgtest.Must(t, os.Rename(mount, away))
	pgtest.Must(t, os.Mkdir(mount, 0o700))
	if err := s.survey(t.Context()); !problem.Has(err, archive.Unavailable) {
		t.Fatalf("with the mount gone, the listing gave %v", err)
	}
	pgtest.Must(t, os.Remove(mount))
	pgtest.Must(t, os.Rename(away, mount))
	pgtest.Must(t, s.survey(t.Context()))
}

func TestAnAgentThatHasNeverArchivedDoesNotTakeAnEmptyFolderForTheArchive(t *testing.T) {
	for _, node := range []fleet.NodeName{"n0", "added"} {
		mount := t.TempDir()
		first := newShift(t, mount)
		pgtest.Must(t, first.survey(t.Context()))
		away := filepath.Join(t.TempDir(), "away")
		pgtest.Must(t, os.Rename(mount, away))
		pgtest.Must(t, os.Mkdir(mount, 0o700))
		newcomer := newShift(t, mount)
		newcomer.ledger = first.ledger
		newcomer.server.Node = node
		if err := newcomer.survey(t.Context()); !problem.Has(err, archive.Unavailable) {
			t.Fatalf("with the mount gone, a new agent of %s listed it with %v", node, err)
		}
		pgtest.Must(t, os.Remove(mount))
		pgtest.Must(t, os.Rename(away, mount))
		pgtest.Must(t, newcomer.survey(t.Context()))
	}
}

func TestNoBaseIsTakenForARunThatALaterOneHasOvertaken(t *testing.T) {
	s := newShift(t, t.TempDir())
	s.catalog = &archive.Catalog{Bases: []archive.Base{{At: archive.Point{Number: 20, U: 200}}}}
	s.cursor = archive.Point{Number: 10, U: 100}
	s.config.Archive.RateMiB = 1
	s.review(t.Context())
	s.chores.Wait()
	if s.choreDone != nil {
		t.Error("a base snapshot was started")
	}
}

func TestBaseSnapshotsThatAreAlwaysDueLeaveExpiryATurn(t *testing.T) {
	s := newShift(t, t.TempDir())
	s.config.Archive.RateMiB = 1
	s.config.Archive.BaseEvery = time.Second
	s.config.Retention.Archive = time.Hour
	began := archive.Point{Number: 10, U: fleet.TimestampAt(time.Now().Add(-time.Minute))}
	s.cursor = archive.Point{Number: 20, U: fleet.TimestampAt(time.Now())}
	s.catalog = &archive.Catalog{Bases: []archive.Base{{At: began}}, Segments: []archive.Segment{{From: began, To: s.cursor}}}
	s.baseAt = began
	s.startChore(func() error { return nil }) // a base snapshot that has taken a minute
	nextIsABase := func() bool {
		s.chores.Wait()
		s.collectChore()
		s.basePause, s.expiryPause = backoff{}, backoff{}
		s.review(t.Context())
		s.chores.Wait()
		return s.baseAt.Number != 0
	}
	if nextIsABase() || s.expiredAt.IsZero() {
		t.Fatal("expiry did not get its turn")
	}
	s.expiredAt = time.Time{}
	if !nextIsABase() {
		t.Error("an expiry that is always due keeps base snapshots waiting")
	}

	s.collectChore()
	s.baseAt = began
	s.startChore(func() error { return syscall.ENOSPC })
	if nextIsABase() {
		t.Error("a base snapshot that fails keeps expiry from making room")
	}
}

func TestAnExpiryThatKeepsFailingDelaysNoBaseSnapshot(t *testing.T) {
	s := newShift(t, t.TempDir())
	s.config.Archive.RateMiB = 1
	for range 10 {
		s.startChore(func() error { return os.ErrPermission })
		s.chores.Wait()
		s.collectChore()
	}
	s.catalog, s.cursor = &archive.Catalog{}, archive.Point{Number: 10, U: 100} // as after a new copy
	s.review(t.Context())
	s.chores.Wait()
	if s.baseAt.Number == 0 {
		t.Error("no base snapshot was started")
	}
}

func TestAFailedBaseSnapshotIsReportedOnlyWhileOneIsDue(t *testing.T) {
	s := newShift(t, t.TempDir())
	s.config.Archive.BaseEvery, s.config.Retention.Archive = time.Hour, 1000*time.Hour
	began := archive.Point{Number: 10, U: 100}
	s.cursor, s.newest = archive.Point{Number: 20, U: 200}, archive.Point{Number: 30, U: 300}
	s.catalog = &archive.Catalog{Bases: []archive.Base{{At: began}}, Segments: []archive.Segment{{From: began, To: s.cursor}}}
	s.expiredAt = time.Now()
	afterFailure := func(baseAt archive.Point) error {
		s.baseAt = baseAt
		s.startChore(func() error { return syscall.ENOSPC })
		s.chores.Wait()
		s.collectChore()
		s.basePause.until = time.Time{}
		s.review(t.Context())
		return s.Progress().Err
	}
	if afterFailure(began) == nil {
		t.Error("the failure is forgotten while later sync points may still need a base snapshot")
	}
	s.newest = s.cursor
	if err := afterFailure(began); err != nil {
		t.Errorf("no base snapshot is due, and the status says: %v", err)
	}
	if afterFailure(archive.Point{}) == nil {
		t.Error("a failure of expiry is forgotten")
	}
}

func TestHistoryIsKeptOnceTheFileNamesAnArchive(t *testing.T) {
	const text = `
deployment: d
etcd: [{name: etcd, site: north, client: "e:1", peer: "e:2"}]
clusters:
  - {name: east, coordinators: [{name: ec, address: "ec:1"}], nodes: [{name: n0, servers: [{name: e0, conninfo: "host=e0", address: "e0:1"}]}]}
  - {name: west, coordinators: [{name: wc, address: "wc:1"}], nodes: [{name: n0, servers: [{name: w0, conninfo: "host=w0", address: "w0:1"}]}]}
`
	path := filepath.Join(t.TempDir(), "tidemark.yaml")
	pgtest.Must(t, os.WriteFile(path, []byte(text), 0o600))
	cfg, err := config.Load(path)
	pgtest.Must(t, err)
	a := New(cfg, config.Server{}, nil, slog.Default())
	if a.Retention().Archived != nil {
		t.Fatal("history waits for an archive that nobody has named")
	}
	pgtest.Must(t, os.WriteFile(path, []byte(text+"archive: {url: file:///mnt/archive}\n"), 0o600))
	if archived := a.Retention().Archived; archived == nil || archived() != 0 {
		t.Fatal("history may be pruned although it is not archived")
	}
}

func TestARebuiltEtcdIsToldOfAnArchiveThatIsNotMounted(t *testing.T) {
	mount := t.TempDir()
	leader := newShift(t, mount)
	pgtest.Must(t, leader.survey(t.Context()))
	pgtest.Must(t, os.RemoveAll(filepath.Join(mount, "d")))
	successor := newShift(t, mount)
	leader.ledger, leader.role.Identity.ID = successor.ledger, "rebuilt"
	for _, s := range []*shift{leader, successor} {
		if err := s.survey(t.Context()); !problem.Has(err, archive.Unavailable) {
			t.Fatalf("with the mount gone, an agent listed it with %v", err)
		}
	}
}
