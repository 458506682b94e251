package operating

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const monitoring = "../../packaging/monitoring"

func read(t *testing.T, patterns ...string) (text string) {
	for _, pattern := range patterns {
		paths, _ := filepath.Glob(pattern)
		if len(paths) == 0 {
			t.Fatalf("there is no %s", pattern)
		}
		for _, path := range paths {
			content, err := os.ReadFile(path)
			must(t, err)
			text += string(content)
		}
	}
	return text
}

func promtool(t *testing.T, args ...string) {
	cmd := exec.Command("promtool", args...)
	cmd.Dir = monitoring
	if out, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("promtool %v: %v\n%s", args, err, out)
	}
}

func TestAlertRules(t *testing.T) {
	promtool(t, "check", "rules", "alerts.yml")
	promtool(t, "test", "rules", "alerts_test.yml")
	for _, match := range regexp.MustCompile(`runbook: (\S+)`).FindAllStringSubmatch(read(t, monitoring+"/alerts.yml"), -1) {
		read(t, "../../docs/runbooks/"+match[1])
	}
}

func TestTheDashboardsQueriesParse(t *testing.T) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	must(t, json.Unmarshal([]byte(read(t, monitoring+"/dashboard.json")), &dashboard))
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for i, panel := range dashboard.Panels {
		for j, target := range panel.Targets {
			rules += fmt.Sprintf("  - {record: q%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	promtool(t, "check", "rules", write(t, filepath.Join(t.TempDir(), "rules.yml"), rules))
}

func TestMetricsAreDocumentedAndNoneIsInvented(t *testing.T) {
	name := regexp.MustCompile(`tidemark_[a-z_]+`)
	exported, reference := read(t, "../../internal/operate/metrics/*.go"), read(t, "../../docs/reference/metrics.md")
	for _, metric := range name.FindAllString(exported, -1) {
		if !strings.Contains(reference, "`"+metric+"`") {
			t.Errorf("docs/reference/metrics.md lacks %s", metric)
		}
	}
	for _, metric := range name.FindAllString(reference+read(t, monitoring+"/*"), -1) {
		if !strings.Contains(exported, `"`+strings.TrimSuffix(metric, "_bucket")+`"`) {
			t.Errorf("nothing exports %s", metric)
		}
	}
}
