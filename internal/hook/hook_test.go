package hook_test

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/hook"
	"github.com/tidemark-db/tidemark/internal/problem"
)

func TestAHookIsToldTheOccasion(t *testing.T) {
	t.Setenv("TIDEMARK_FENCE", "inherited")
	hooks := config.Hooks{Fence: `echo $TIDEMARK_FROM $TIDEMARK_TO $TIDEMARK_EPOCH $TIDEMARK_FENCE`, Timeout: time.Minute}
	var said strings.Builder
	err := hook.Run(t.Context(), hooks, config.FenceHook, hook.Occasion{From: "east", To: "west", Epoch: 7, Fence: "east-n0"}, &said)
	if err != nil || said.String() != "east west 7 east-n0\n" {
		t.Errorf("the hook said %q, and gave %v", &said, err)
	}
}

func TestAHookThatFailsIsARefusal(t *testing.T) {
	for _, command := range []string{"exit 3", "no-such-program", "kill -9 $$"} {
		err := hook.Run(t.Context(), config.Hooks{Fence: command, Timeout: time.Minute}, config.FenceHook, hook.Occasion{}, io.Discard)
		if !problem.Has(err, problem.Refused) {
			t.Errorf("%q gave %v", command, err)
		}
	}
}

func TestAHookThatHangsIsKilledWithAllThatItStarted(t *testing.T) {
	output, input, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	err = hook.Run(t.Context(), config.Hooks{Fence: "sleep 600 & wait", Timeout: 200 * time.Millisecond}, config.FenceHook, hook.Occasion{}, input)
	if !problem.Has(err, problem.Refused) || !strings.Contains(err.Error(), "did not end") {
		t.Errorf("the hook gave %v", err)
	}
	input.Close()
	_ = output.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := io.ReadAll(output); err != nil {
		t.Errorf("a process of the hook's still holds its output: %v", err)
	}
}

// The test runs itself as the caller, which its hook kills.
func TestAHookDiesWithItsCaller(t *testing.T) {
	const asCaller = "HOOK_TEST_CALLER"
	if os.Getenv(asCaller) != "" {
		hooks := config.Hooks{Fence: "echo begun; sleep 90 & kill -KILL $PPID; wait", Timeout: time.Hour}
		t.Fatal(hook.Run(t.Context(), hooks, config.FenceHook, hook.Occasion{}, os.Stdout))
	}
	output, input, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	caller := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	caller.Env, caller.Stdout = append(caller.Environ(), asCaller+"=yes"), input
	ended := caller.Run()
	input.Close()
	_ = output.SetReadDeadline(time.Now().Add(time.Minute))
	if said, err := io.ReadAll(output); err != nil || string(said) != "begun\n" {
		t.Errorf("the caller ended with %v; its hook's output was %q, and ended with %v", ended, said, err)
	}
}

func TestAHookThatSucceedsMayLeaveADaemon(t *testing.T) {
	t.Chdir(t.TempDir())
	output, input, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer output.Close()
	hooks := config.Hooks{Fence: "touch hold; (while [ -e hold ]; do sleep 0.1; done; echo alive) &", Timeout: time.Minute}
	if err := errors.Join(hook.Run(t.Context(), hooks, config.FenceHook, hook.Occasion{}, input), input.Close(), os.Remove("hold")); err != nil {
		t.Fatal(err)
	}
	if said, err := io.ReadAll(output); string(said) != "alive\n" {
		t.Errorf("the daemon said %q (%v)", said, err)
	}
}

func TestANameStaysText(t *testing.T) {
	const name = `a b'"; $(echo run) *`
	var said strings.Builder
	err := hook.Run(t.Context(), config.Hooks{Fence: `printf %s "$TIDEMARK_FENCE"`, Timeout: time.Minute}, config.FenceHook, hook.Occasion{Fence: name}, &said)
	if err != nil || said.String() != name {
		t.Errorf("the hook said %q, and gave %v", &said, err)
	}
}
