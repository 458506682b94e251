// Package adoption follows the guides' own commands, on servers that the lab has had no part in.
package adoption

import (
	"encoding/json"
	"os"
	"regexp"
	"strings"
	"testing"
)

// block is one sh block of a guide. Its first line says where it runs.
type block struct{ where, script string }

func blocksOf(t *testing.T, guide string) (blocks []block) {
	text, err := os.ReadFile(guide)
	must(t, err)
	for _, match := range regexp.MustCompile("(?s)```sh\n# (.*?)\n(.*?)```").FindAllStringSubmatch(string(text), -1) {
		blocks = append(blocks, block{match[1], match[2]})
	}
	if len(blocks) != strings.Count(string(text), "```sh") {
		t.Fatalf("a block of %s does not say where it runs", guide)
	}
	return blocks
}

func TestTheGuideLeadsToASwitchoverAndOutAgain(t *testing.T) {
	f := newFleet(t)
	f.run("east", `pgbench -i -q -s 1 "$APP"`)
	acknowledged := 0
	pay := func(site string) {
		t.Helper()
		f.run(site, `pgbench -n -c 2 -t 10 "$APP"`)
		acknowledged += 20
	}
	balanced := func(site string) {
		t.Helper()
		f.expect(site, `SELECT count(*), sum(delta) = (SELECT sum(abalance) FROM pgbench_accounts) FROM pgbench_history`, acknowledged, "t")
	}

	primary, standby := "east", "west"
	follow := func(guide string) (transcript string) {
		for _, b := range blocksOf(t, guide) {
			sites, known := map[string][]string{
				// One machine plays them all.
				"on every machine": {"east"}, "on every coordinator's machine": {"east"}, "at your desk": {"east"}, "on the machine that each belongs to": {"east"},
				"on every PostgreSQL server": {"east", "west"}, "on a server of the standby": {standby}, "on a server of the primary": {primary},
			}[b.where]
			if !known {
				t.Fatalf("cannot tell where %q is", b.where)
			}
			for _, site := range sites {
				transcript += f.run(site, b.script)
			}
			if strings.Contains(b.script, "switchover") {
				primary, standby = standby, primary
			}
			if strings.Contains(b.script, "tee /etc/tidemark/tidemark.yaml") {
				doctorNamesWhatIsMissing(f)
			}
			pay(primary) // no step may stop writes, or lose one
		}
		return transcript
	}

	transcript := follow("../../docs/getting-started.md")
	t.Log(transcript)
	for _, want := range []string{"Failures: 0.", "Nothing was changed.", "Every node is in sync point", ": OK, checksum", "begun by alice"} {
		if !strings.Contains(transcript, want) {
			t.Errorf("the guide's commands did not print %q", want)
		}
	}
	balanced("west")
	f.refused("east")
	var status struct {
		Primary string
		Epoch   int
	}
	must(t, json.Unmarshal([]byte(f.run("east", `tidemark init --primary east >&2; tidemark status --json`)), &status))
	if status.Primary != "west" || status.Epoch != 2 {
		t.Errorf("after a second init the status is %+v", status)
	}
	f.run("east", `tidemark verify --deep`)
	if seen := f.run("east", `cat "$ROOT"/log/* /proc/[0-9]*/cmdline 2>/dev/null || true`) + transcript; strings.Contains(seen, f.password) {
		t.Error("the password is in a log, a command line or a command's output")
	}

	aNewDiskIsFenced(f, "east")

	follow("../../docs/runbooks/remove.md")
	balanced("west")
	f.expect("west", `SELECT (SELECT count(*) FROM pg_replication_slots), count(*) FROM pg_settings WHERE name LIKE 'tidemark.%'`, 0, 0)
	f.expect("east", `SELECT count(*) FROM pg_replication_slots`, 0)
	f.refused("east")
}

// aNewDiskIsFenced starts a second server with a site's configuration and an empty data directory.
func aNewDiskIsFenced(f *fleet, site string) {
	f.t.Helper()
	got := f.run(site, `
		config=$(psql -XAtc 'SHOW config_file')
		export PGHOST=$PGHOST/new-disk
		PGDATA=$PGHOST/data
		sudo -u postgres mkdir "$PGHOST"
		sudo -u postgres initdb -N -A trust -U postgres -D "$PGDATA" >&2
		sudo -u postgres pg_ctl start -s -t 120 -D "$PGDATA" -l "$PGHOST/log" \
			-o "-c config_file=$config -c data_directory=$PGDATA -c ssl=off -c listen_addresses= -k $PGHOST" >&2
		trap 'sudo -u postgres pg_ctl stop -s -m immediate -D "$PGDATA"' EXIT
		createdb payments
		psql -X -v VERBOSITY=verbose -d payments -c 'CREATE TABLE t ()' 2>&1 || true`)
	if !strings.Contains(got, "25006") {
		f.t.Errorf("a server of %s with a new disk did not refuse a write: %s", site, got)
	}
}

// doctorNamesWhatIsMissing runs before there are certificates or an etcd, and with one setting spoiled.
func doctorNamesWhatIsMissing(f *fleet) {
	f.t.Helper()
	const setting = `sudo -u postgres psql -q -c "ALTER SYSTEM SET fsync = %s" -c "SELECT pg_reload_conf()" >&2
		until [ "$(psql -XAtc 'SHOW fsync')" = %s ]; do sleep 0.1; done`
	f.run("west", strings.ReplaceAll(setting, "%s", "off"))
	report := f.run("west", `tidemark doctor || echo "exit $?"`)
	for _, want := range []string{`Run "tidemark certs"`, "on:  west-n0\n         fix: ALTER SYSTEM SET fsync = on", "pgbench_history", "exit 9"} {
		if !strings.Contains(report, want) {
			f.t.Errorf("doctor did not say %q:\n%s", want, report)
		}
	}
	f.run("west", strings.ReplaceAll(setting, "%s", "on"))
}
