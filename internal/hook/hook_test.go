package hook_test

import (
	"io"
	"os"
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
