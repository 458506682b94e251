package cli

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/process"
)

// Scripts depend on these commands and on the names in lab.json, so this test uses nothing else.
func TestAScriptCanStartBreakAndStopALab(t *testing.T) {
	t.Parallel()
	labtest.TakeTurn(t)
	dir := labtest.Dir(t)
	lab := func(command string, args ...string) ([]byte, error) {
		cmd := exec.Command(filepath.Join(pgtest.BinDir(), "tidemark-lab"), append([]string{command, "--dir", filepath.Base(dir)}, args...)...)
		cmd.Dir = filepath.Dir(dir)
		return cmd.CombinedOutput()
	}
	run := func(command string, args ...string) {
		t.Helper()
		if out, err := lab(command, args...); err != nil {
			t.Fatalf("%s %v: %v\n%s", command, args, err, out)
		}
	}
	var listed struct{ Servers []map[string]any }
	pid := func(server int, key string) int {
		text, err := os.ReadFile(filepath.Join(dir, "lab.json"))
		pgtest.Must(t, err)
		pgtest.Must(t, json.Unmarshal(text, &listed))
		return int(listed.Servers[server][key].(float64))
	}

	t.Cleanup(func() { run("down") })
	run("up", "--nodes", "1", "--shards", "2", "--replicas", "1", "--rtt", "10ms", "--timeout", "10m")
	agent := pid(0, "agent_pid")
	for _, key := range []string{"cluster", "node", "leader", "pid", "agent_pid", "metrics_url", "conninfo", "admin_conninfo"} {
		if listed.Servers[0][key] == nil {
			t.Errorf("lab.json lacks %s", key)
		}
	}
	metrics, err := http.Get(listed.Servers[0]["metrics_url"].(string))
	pgtest.Must(t, err)
	if metrics.Body.Close(); metrics.StatusCode != http.StatusOK {
		t.Errorf("metrics_url answers %s", metrics.Status)
	}

	pgtest.Must(t, syscall.Kill(agent, syscall.SIGKILL))
	run("fault", "restart", "agent:east-n0-a")
	if now := pid(0, "agent_pid"); now == 0 || now == agent {
		t.Errorf("agent_pid was %d, and is %d after a restart", agent, now)
	}
	run("fault", "partition", "east")
	run("fault", "heal")
	run("fault", "move-leader", "east-n0")
	if pid(0, "pid"); listed.Servers[0]["leader"] != false || listed.Servers[1]["leader"] != true {
		t.Errorf("lab.json does not show the move: %v", listed.Servers[:2])
	}
	for _, wrong := range [][]string{{}, {"kil", "east"}, {"kill"}, {"kill", "north"}, {"partition", "east", "east-n0"}} {
		if _, err := lab("fault", wrong...); err == nil {
			t.Errorf("fault %v succeeded", wrong)
		}
	}

	supervisor, _ := process.Table{Dir: filepath.Join(dir, "run")}.Lookup("supervisor")
	everything := append(process.Descendants(supervisor), supervisor)
	run("fault", "pause", "west")
	run("down")
	for _, id := range everything {
		if id.State() != process.Gone {
			t.Errorf("process %d survived", id.Pid)
		}
	}
}
