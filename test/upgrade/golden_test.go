package upgrade_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// The files were made by testdata/record with the programs of each format. They must never be changed to suit a later build.
func TestTheFilesOfEveryFormatAreRead(t *testing.T) {
	t.Parallel()
	formats, _ := filepath.Glob("testdata/format-*")
	if len(formats) == 0 {
		t.Fatal("there are no files")
	}
	for _, golden := range formats {
		s := &site{T: t, present: pgtest.BinDir()}
		dir := t.TempDir()
		pgtest.Must(t, os.CopyFS(dir, os.DirFS(golden)))
		file := func(name string) string { return filepath.Join(dir, name) }
		read := func(name string) string {
			text, err := os.ReadFile(file(name))
			pgtest.Must(t, err)
			return string(text)
		}
		// No process listens, and without a certificate none is asked.
		cluster := `{name: %[1]s, coordinators: [{name: %[1]s-c, address: "127.0.0.1:%[2]d"}], nodes: [{name: n0, servers: [{name: %[1]s-a, conninfo: "host=127.0.0.1 port=%[2]d", address: "127.0.0.1:%[2]d"}]}]}`
		port := pgtest.FreePort(t)
		pgtest.Must(t, os.WriteFile(file("tidemark.yaml"), fmt.Appendf(nil,
			`{deployment: lab, state_dir: %[1]s, tls: {dir: %[1]s}, archive: {url: "file://%[1]s/archive"}, etcd: [{name: e, client: "127.0.0.1:%d"}], clusters: [%s, %s]}`,
			dir, port, fmt.Sprintf(cluster, "east", port), fmt.Sprintf(cluster, "west", port)), 0o600))
		pgtest.Must(t, os.WriteFile(file("no-tls.yaml"), []byte(strings.Replace(read("tidemark.yaml"), "tls: {", "tls: {disabled: true, ", 1)), 0o600))
		tidemark := func(args ...string) string {
			args = append([]string{"-c", file("tidemark.yaml")}, args...)
			// Format 0 is read only when it is asked for, and then nothing else is.
			flagged := append(slices.Clone(args), "--format", "0")
			if filepath.Base(golden) != "format-0" {
				s.refuses(s.command(s.present, "tidemark", flagged...), "format 0")
				return s.must(s.command(s.present, "tidemark", args...))
			}
			s.refuses(s.command(s.present, "tidemark", args...), "--format 0")
			s.refuses(s.command(s.present, "tidemark", append(args, "-c", file("no-tls.yaml"))...), "--format 0")
			return s.must(s.command(s.present, "tidemark", flagged...))
		}

		var last fleet.Marker
		for line := range strings.Lines(read("ledger.jsonl")) {
			var m fleet.Marker
			if pgtest.Must(t, json.Unmarshal([]byte(line), &m)); !m.Follows(last) {
				t.Fatalf("%s: sync point %d does not follow %d", golden, m.Number, last.Number)
			}
			last = m
		}
		if out := tidemark("proof", "check", file("proof.json"), "--public-key", file("proof.key.pub"), "--json"); !strings.Contains(out, last.Checksum.String()) {
			t.Errorf("%s: the proof is not that of sync point %d: %s", golden, last.Number, out)
		}
		tidemark("archive", "check", "--from", "1", "--through", fmt.Sprint(last.Number), "--hold", "golden")

		holds, _ := filepath.Glob(file("archive/lab/holds/*"))
		hold, err := os.ReadFile(holds[0])
		pgtest.Must(t, err)
		pgtest.Must(t, os.WriteFile(holds[0], append([]byte(`{"later":1,`), hold[1:]...), 0o600))
		s.refuses(s.command(s.present, "tidemark", "-c", file("tidemark.yaml"), "archive", "list"), "its format is unknown")
		pgtest.Must(t, os.WriteFile(holds[0], hold, 0o600))

		// A line names a sync point or an instant, and then the rows that the primary had.
		restores := func(flag, line string) {
			when, want, _ := strings.Cut(strings.TrimSpace(line), " ")
			target := pgtest.Start(t).Conninfo(pgserver.Superuser)
			pgtest.Must(t, os.WriteFile(file("target.yaml"), fmt.Appendf(nil, `clusters: [{nodes: [{name: n0, servers: [{conninfo: %q}]}]}]`, target), 0o600))
			if filepath.Base(golden) == "format-1" { // it has no commits, so an instant is refused with the way out
				s.refuses(s.command(s.present, "tidemark", "-c", file("tidemark.yaml"), "restore", "--at", fmt.Sprint(int64(last.U-1)), "--into", file("target.yaml")),
					fmt.Sprint("--point ", last.Number))
			}
			tidemark("restore", flag, when, "--into", file("target.yaml"))
			got, err := trial.Ask[string](t.Context(), target, `SELECT string_agg(p::text, ' ' ORDER BY id) FROM shard_a.payments p`)
			if err != nil || got != want {
				t.Errorf("%s: restore %s %s gave %s (%v), not %s", golden, flag, when, got, err, want)
			}
		}
		for line := range strings.Lines(read("rows.txt")) {
			restores("--point", line)
		}
		if filepath.Base(golden) >= "format-2" {
			restores("--at", read("instant.txt"))
			tidemark("proof", "check", file("instant-proof.json"), "--public-key", file("proof.key.pub"))
			s.must(s.command(s.present, "tidemark", "drill", "check", file("drill.json"), "--public-key", file("proof.key.pub")))
		}
	}
}
