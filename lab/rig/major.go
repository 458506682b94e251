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

// newer is the folder, among those of the servers, of a newer major version's installation, template and settings.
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

func (l *Lab) versionOf(server topology.Process) version {
	programs, err := os.ReadFile(l.upgradeNote(server.Place()))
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

// UpgradePostgres takes a standby's node, such as "west-n0", to the version of pgserver.NewerBuild, as docs/operating/major-upgrade.md does.
// Its agents keep running. The standby must be paused if the schema may be changing.
func (l *Lab) UpgradePostgres(ctx context.Context, node string) error {
	members := l.Topology.Members(node)
	if len(members) == 0 || l.underPatroni(members[0]) || l.versionOf(members[0]).dir != l.setup.ServersDir {
		return problem.New(problem.Refused, "cannot upgrade PostgreSQL on %q", node).
			WithHint("Name a node like west-n0, which has not been upgraded and is not run by Patroni.")
	}
	var to version
	if err := l.locked(ctx, newer, func() (err error) { to, err = l.installNewer(ctx, l.leader(node)); return err }); err != nil {
		return err
	}
	err := l.locked(ctx, node, func() error {
		leader := l.leader(node)
		if err := l.dropColumnVersions(ctx, leader, to); err != nil {
			return err
		}
		if err := l.shutDown(ctx, members); err != nil {
			return err
		}
		if err := l.runPgUpgrade(leader, to); err != nil {
			return err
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

// installNewer does its work once. pg_upgrade needs the template to have checksums exactly if the old server has.
func (l *Lab) installNewer(ctx context.Context, old topology.Process) (v version, err error) {
	build, err := pgserver.NewerBuild(l.setup.BinDir)
	if err != nil {
		return v, err
	}
	v.dir = filepath.Join(l.setup.ServersDir, newer)
	if programs, err := os.ReadFile(l.upgradeNote(newer)); err == nil {
		v.Install, err = pgserver.At(string(programs))
		return v, err
	}
	if v.Install, err = pgserver.NewInstall(filepath.Join(build, "extension"), filepath.Join(v.dir, "install")); err != nil {
		return v, err
	}
	if _, err := installLibrary(v.Install, v.dir); err != nil {
		return v, err
	}
	help, _ := v.Command("initdb", "--help").Output()
	var checksums []string
	if err := l.expect(ctx, old, "SELECT current_setting('data_checksums')::boolean"); err == nil {
		checksums = []string{"--data-checksums"}
	} else if !errors.Is(err, errNotYet) {
		return v, err
	} else if strings.Contains(string(help), "--no-data-checksums") {
		checksums = []string{"--no-data-checksums"}
	}
	if err := l.makeTemplate(v, checksums...); err != nil {
		return v, err
	}
	return v, replaceFile(l.upgradeNote(newer), []byte(v.BinDir))
}

// dropColumnVersions is for a new version whose minor release is older than the old version's. From 15.20 and 18.7 on each column has the
// option pg_attver, at which an earlier pg_upgrade fails. An operator would install the latest release. The lab takes what it is
// given, and makes the columns as an earlier release would have left them.
func (l *Lab) dropColumnVersions(ctx context.Context, leader topology.Process, to version) error {
	dump, err := os.ReadFile(filepath.Join(to.BinDir, "pg_dump"))
	if err != nil || bytes.Contains(dump, []byte("pg_attver")) {
		return err
	}
	return l.exec(ctx, leader, `SET tidemark.internal = on; SET synchronous_commit = local;
		UPDATE pg_attribute SET attoptions = (SELECT array_agg(o) FROM unnest(attoptions) o WHERE NOT o ^@ 'pg_attver=')
		WHERE attrelid >= 16384 AND attoptions IS NOT NULL`)
}

// runPgUpgrade leaves the new data folder in the place of the old one.
func (l *Lab) runPgUpgrade(leader topology.Process, to version) error {
	old := l.dataDir(leader)
	fresh := pgserver.Server{Install: to.Install, Dir: old + "." + newer}
	altered, err := os.ReadFile(filepath.Join(old, "postgresql.auto.conf"))
	if err == nil {
		err = fresh.CloneFrom(to.template())
	}
	if err == nil {
		err = errors.Join(fresh.AlterSystem(string(altered)), to.WriteFile(filepath.Join(fresh.Dir, "lab.conf"), []byte(strings.Join(l.settingsFor(to), "\n"))))
	}
	if err != nil {
		return err
	}
	// Its servers listen only on a socket in its working folder, whose path must be short.
	sockets, err := os.MkdirTemp("/tmp", "tidemark-upgrade-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(sockets)
	if err := to.Own(sockets); err != nil {
		return err
	}
	upgrade := to.Command("pg_upgrade", "--link", "--no-sync", "-b", l.postgres.BinDir, "-B", to.BinDir, "-d", old, "-D", fresh.Dir)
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

// newestBuild is the one into whose servers every sync point of this lab can be restored.
func (l *Lab) newestBuild() string {
	if _, err := os.Stat(l.upgradeNote(newer)); err == nil {
		if build, err := pgserver.NewerBuild(l.setup.BinDir); err == nil {
			return build
		}
	}
	return l.setup.BinDir
}
