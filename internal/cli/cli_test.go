package cli

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/tidemark-db/tidemark/internal/problem"
)

var update = flag.Bool("update", false, "write docs/reference/commands.md")

const example = "../../tidemark.example.yaml"

func walk(cmd *cobra.Command, visit func(*cobra.Command)) {
	visit(cmd)
	for _, child := range cmd.Commands() {
		walk(child, visit)
	}
}

func TestEveryCommandHasAnExampleThatParses(t *testing.T) {
	walk(newRoot(&options{}), func(cmd *cobra.Command) {
		if !strings.Contains(cmd.Example, "tidemark ") {
			t.Errorf("%s has no example", cmd.CommandPath())
		}
		for _, line := range regexp.MustCompile(`(?m)^ *tidemark ([^|>#'"\n]*)$`).FindAllStringSubmatch(cmd.Example, -1) {
			found, args, err := newRoot(&options{}).Find(strings.Fields(line[1]))
			if err == nil {
				err = errors.Join(found.ParseFlags(args), found.ValidateArgs(found.Flags().Args()), found.ValidateRequiredFlags(), found.ValidateFlagGroups())
			}
			if err != nil {
				t.Errorf("%s: %v", line[0], err)
			}
		}
	})
}

func TestMistakesGetAHintAndTheirExitCode(t *testing.T) {
	mistakes := [][]string{
		{"staus"}, {"status", "extra"}, {"agent"}, {"points", "--last", "x"}, {"points", "--last", "1", "--from", "1"}, {"status", "--log-level", "loud"},
		{"-c", "absent.yaml", "status"}, {"-c", "cli_test.go", "doctor"}, {"-c", example, "agent", "--server", "nobody"}, {"-c", example, "--as", "nobody", "status"},
		{"max-loss", "pause"}, {"-c", example, "max-loss", "suspend", "--for", "-1s"}, {"-c", example, "max-loss", "suspend", "--reason", "two\nlines"},
	}
	walk(newRoot(&options{}), func(cmd *cobra.Command) {
		mistakes = append(mistakes, append(strings.Fields(cmd.CommandPath())[1:], "--no-such-flag"))
		if cmd.HasSubCommands() {
			mistakes = append(mistakes, append(strings.Fields(cmd.CommandPath())[1:], "no-such-word"))
		}
	})
	for _, args := range mistakes {
		var stdout, stderr bytes.Buffer
		if code := run(t.Context(), args, &stdout, &stderr); code != 2 || stdout.Len() > 0 || !strings.Contains(stderr.String(), "\nhint:   ") {
			t.Errorf("%v exited with %d:\n%s%s", args, code, &stdout, &stderr)
		}
	}
}

func TestANumberWithLeadingZerosIsDecimal(t *testing.T) {
	numbers := 0
	walk(newRoot(&options{}), func(cmd *cobra.Command) {
		for _, name := range []string{"point", "through", "epoch", "last", "days"} {
			if flag := cmd.Flag(name); flag != nil {
				if numbers++; flag.Value.Set("00000000000000000120") != nil || flag.Value.String() != "120" || flag.Value.Set("0x10") == nil {
					t.Errorf("%s --%s took %s", cmd.CommandPath(), name, flag.Value)
				}
			}
		}
	})
	if numbers < 8 {
		t.Errorf("only %d flags were tried", numbers)
	}
}

func TestAnErrorWithNoHintIsGivenOne(t *testing.T) {
	cmd := &cobra.Command{}
	cmd.SetContext(t.Context())
	for _, err := range []error{errors.New("bare"), fmt.Errorf("wrapped: %w", problem.New(problem.Refused, "no hint"))} {
		if p := explain(cmd, true, err); p.Hint == "" || p.Code == "" || p.Error() != err.Error() {
			t.Errorf("%v became %+v", err, p)
		}
	}
}

func TestTheShellCompletesNames(t *testing.T) {
	var stdout, stderr bytes.Buffer
	run(t.Context(), []string{"__complete", "-c", example, "switchover", "--to", ""}, &stdout, &stderr)
	if !strings.HasPrefix(stdout.String(), "east\nwest\n") {
		t.Errorf("%s%s", &stdout, &stderr)
	}
}

func TestEveryErrorCodeIsDocumented(t *testing.T) {
	reference, err := os.ReadFile("../../docs/reference/errors.md")
	if err != nil {
		t.Fatal(err)
	}
	declaration := regexp.MustCompile(`\bCode += "(\w+)"`)
	if err := filepath.WalkDir("..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, match := range declaration.FindAllSubmatch(source, -1) {
			code := problem.Code(match[1])
			if row := fmt.Sprintf("| `%s` | %d |", code, exitCode(code)); !bytes.Contains(reference, []byte(row)) {
				t.Errorf("docs/reference/errors.md needs a row that starts %s", row)
			}
		}
		return err
	}); err != nil {
		t.Fatal(err)
	}
}

func TestTheCommandReferenceIsCurrent(t *testing.T) {
	t.Setenv("TIDEMARK_CONFIG", "")
	t.Setenv("TIDEMARK_USER", "")
	const path = "../../docs/reference/commands.md"
	page := "# Commands\n\nThis is the help of every command. `go test ./internal/cli -update` writes it. `TIDEMARK_CONFIG` and `TIDEMARK_USER` give the\ndefaults of `-c` and `--as`.\n"
	walk(newRoot(&options{}), func(cmd *cobra.Command) {
		if strings.Contains(cmd.CommandPath(), "completion ") {
			return
		}
		text := cmd.Long
		if text == "" {
			text = cmd.Short + "."
		}
		page += fmt.Sprintf("\n## %s\n\n```\n%s\n\nExamples:\n%s\n", strings.TrimSuffix(cmd.UseLine(), " [flags]"), strings.TrimSpace(text), cmd.Example)
		if flags := cmd.LocalFlags().FlagUsages(); flags != "" {
			page += "\nFlags:\n" + flags
		}
		page += "```\n"
	})
	if *update {
		if err := os.WriteFile(path, []byte(page), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if stored, _ := os.ReadFile(path); string(stored) != page {
		t.Error(`docs/reference/commands.md is out of date: run "go test ./internal/cli -update"`)
	}
}
