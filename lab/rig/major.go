package rig

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/topology"
)

// newer names the folder of a newer major version's installation, among those of the servers, and that of its build among the programs.
const newer = "newer"

// version is the major version of PostgreSQL that a server runs.
type version struct {
	*pgserver.Install
	dir string // of its template and its library.conf
}

func (v version) template() string { return filepath.Join(v.dir, "template") }

func (l *Lab) firstVersion() version { return version{l.postgres, l.setup.ServersDir} }

// upgradeNote is a file that exists once a node has been upgraded, and names the folder of its new programs.
func (l *Lab) upgradeNote(place string) string { return l.path("run", place+".postgres") }

func (l *Lab) versionAt(place string) version {
	programs, err := os.ReadFile(l.upgradeNote(place))
	if err != nil {
		return l.firstVersion()
	}
	install := *l.postgres
	install.BinDir = string(programs)
	return version{&install, filepath.Join(l.setup.ServersDir, newer)}
}

// settingsFor gives the lab's settings, with the extension of one version.
func (l *Lab) settingsFor(v version) []string {
	settings := slices.Clone(l.setup.Settings)
	if i := slices.Index(settings, includeLibrary(l.setup.ServersDir)); i >= 0 {
		settings[i] = includeLibrary(v.dir)
	}
	return settings
}

// newestBuild is the one into whose servers every sync point of this lab can be restored.
func (l *Lab) newestBuild() string {
	if l.versionAt(newer) != l.firstVersion() {
		return filepath.Join(l.setup.BinDir, newer)
	}
	return l.setup.BinDir
}

// UpgradePostgres takes a node, such as "west-n0", to the version of the newer build, as docs/runbooks/major-upgrade.md does. Its agents
// keep running. If pg_upgrade fails, the node is started as it was.
func (l *Lab) UpgradePostgres(ctx context.Context, node string) error {
	members := l.Topology.Members(node)
	if len(members) == 0 || l.underPatroni(members[0]) || l.versionAt(node) != l.firstVersion() {
		return problem.New(problem.Refused, "cannot upgrade PostgreSQL on %q", node).
			WithHint("Name a node like west-n0, which has not been upgraded and is not run by Patroni.")
	}
	if err := l.locked(ctx, newer, l.installNewer); err != nil {
		return err
	}
	to := l.versionAt(newer)
	err := l.locked(ctx, node, func() error {
		leader := l.leader(node)
		if err := l.dropColumnVersions(ctx, leader, to); err != nil {
			return err
		}
		if err := l.shutDown(ctx, members); err != nil {
			return err
		}
		if err := l.runPgUpgrade(leader, to); err != nil {
			return errors.Join(err, l.start(ctx, members))
		}
		if err := l.startServer(ctx, leader); err != nil {
			return err
		}
		return inParallel(ctx, slices.DeleteFunc(slices.Clone(members), l.leads), func(ctx context.Context, replica topology.Process) error {
			if err := os.RemoveAll(l.dataDir(replica)); err != nil {
				return err
			}
			return l.makeReplica(ctx, replica)
		})
	})
	return errors.Join(err, l.describe(ctx))
}

// installNewer does its work once.
func (l *Lab) installNewer() (err error) {
	if l.versionAt(newer) != l.firstVersion() {
		return nil
	}
	v := version{dir: filepath.Join(l.setup.ServersDir, newer)}
	if v.Install, err = pgserver.NewInstall(filepath.Join(l.setup.BinDir, newer, "extension"), filepath.Join(v.dir, "install")); err != nil {
		return fmt.Errorf(`there is no newer build; run "make build NEWER_PG_CONFIG=...": %w`, err)
	}
	if _, err := installLibrary(v.Install, v.dir); err != nil {
		return err
	}
	if err := l.makeTemplate(v, true); err != nil {
		return err
	}
	return replaceFile(l.upgradeNote(newer), []byte(v.BinDir))
}

// dropColumnVersions is for a new version whose minor release is older than the old version's. From 15.20 and 18.7 on each column has the
// option pg_attver, at which an earlier pg_upgrade fails. An operator would install the latest release. The lab takes what it is
// given, and makes the columns as an earlier release would have left them.
func (l *Lab) dropColumnVersions(ctx context.Context, leader topology.Process, to version) error {
	dump, err := os.ReadFile(filepath.Join(to.BinDir, "pg_dump"))
	if err != nil || bytes.Contains(dump, []byte("pg_attver")) {
		return err
	}
	return l.exec(ctx, leader, `SET tidemark.internal = on; SET synchronous_commit = local; SET application_name = 'tidemark lab';
		UPDATE pg_attribute SET attoptions = (SELECT array_agg(o) FROM unnest(attoptions) o WHERE NOT o ^@ 'pg_attver=')
		WHERE attrelid >= 16384 AND attoptions IS NOT NULL`)
}

// runPgUpgrade leaves the new data folder in the place of the old one.
func (l *Lab) runPgUpgrade(leader topology.Process, to version) error {
	old := l.dataDir(leader)
	fresh := pgserver.Server{Install: to.Install, Dir: old + "." + newer}
	defer os.RemoveAll(fresh.Dir)
	altered, err := os.ReadFile(filepath.Join(old, "postgresql.auto.conf"))
	if err == nil {
		err = fresh.CloneFrom(to.template())
	}
	if err == nil {
		err = errors.Join(fresh.AlterSystem(string(altered)), to.WriteFile(filepath.Join(fresh.Dir, "lab.conf"), []byte(strings.Join(l.settingsFor(to), "\n"))))
	}
	// Its servers listen only on a socket in its working folder, whose path must be short.
	sockets, sockErr := os.MkdirTemp("/tmp", "tidemark-upgrade-")
	defer os.RemoveAll(sockets)
	if err = errors.Join(err, sockErr, to.Own(sockets)); err != nil {
		return err
	}
	for _, dir := range []string{old, fresh.Dir} {
		access, err := os.ReadFile(filepath.Join(dir, "pg_hba.conf"))
		if err = errors.Join(err, to.WriteFile(filepath.Join(dir, "pg_hba.conf"), append(access, "local all all trust\n"...))); err != nil {
			return err
		}
	}
	if running, err := os.ReadFile(filepath.Join(old, "PG_VERSION")); err != nil {
		return err
	} else if string(running) >= "17" {
		slot, aside := filepath.Join(old, "pg_replslot", "tidemark"), filepath.Join(old, "tidemark_slot")
		if err := os.Rename(slot, aside); err != nil {
			return err
		}
		defer os.Rename(aside, slot) // it is gone if pg_upgrade has succeeded
	}
	upgrade := to.Command("pg_upgrade", "--link", "--no-sync", "-U", pgserver.Superuser, "-b", l.postgres.BinDir, "-B", to.BinDir, "-d", old, "-D", fresh.Dir)
	upgrade.Dir = sockets
	if out, err := upgrade.CombinedOutput(); err != nil {
		logs, _ := filepath.Glob(filepath.Join(fresh.Dir, "pg_upgrade_output.d", "*", "log", "*.log"))
		for _, path := range logs {
			text, _ := os.ReadFile(path)
			l.note(leader, fmt.Sprintf("%s ends:\n%s", filepath.Base(path), text[max(0, len(text)-2000):]))
		}
		return fmt.Errorf("pg_upgrade failed on %s: %w\n%s", leader.Name, err, out)
	}
	return errors.Join(os.RemoveAll(old), os.Rename(fresh.Dir, old), replaceFile(l.upgradeNote(leader.Place()), []byte(to.BinDir)))
}
