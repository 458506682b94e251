package check

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func hookScenarios() []Scenario {
	return []Scenario{{
		Name: "hooks", Summary: "hooks fail and hang while commands and coordinators are killed; each handoff still has its hooks succeed, in order",
		Full: Extent{Faults: 18}, Short: Extent{Faults: 3},
		Setup: func(s *Setup) {
			fewShards(s)
			s.Lab.Hooks = config.Hooks{
				BeforeSeal: notingHook(s.Lab.Dir, config.BeforeSealHook), AfterOpen: notingHook(s.Lab.Dir, config.AfterOpenHook), Timeout: 4 * time.Second,
			}
		},
		Play: inTurn(switchoverAmidBadHooks, failoverAmidBadHooks),
	}}
}

// notingHook leaves a file for each success. If a mishap waits for it, it does that instead, once.
func notingHook(dir string, name config.HookName) string {
	return fmt.Sprintf(`cd %q; if mv %[2]s.mishap %[2]s.$$ 2>/dev/null; then sh %[2]s.$$; exit 1; fi; echo $TIDEMARK_TO >>%[2]s-$TIDEMARK_EPOCH`, dir, name)
}

func (r *Run) spoilHook(name config.HookName) error {
	mishap := []string{"true", "sleep 2", "sleep 600"}[r.Random.IntN(3)]
	r.Fault("bad-hook", fmt.Sprintf("%s fails after %q", name, mishap))
	return os.WriteFile(filepath.Join(r.Lab.Dir, string(name)+".mishap"), []byte(mishap), 0o644)
}

func (r *Run) expectHook(name config.HookName, handoff oracle.Handoff) error {
	told, err := os.ReadFile(filepath.Join(r.Lab.Dir, fmt.Sprintf("%s-%d", name, handoff.Epoch)))
	if err != nil || len(told) == 0 || strings.ReplaceAll(string(told), handoff.Primary+"\n", "") != "" {
		return fmt.Errorf("%s is the primary in epoch %d, but %s has succeeded for %q", handoff.Primary, handoff.Epoch, name, told)
	}
	return nil
}

func (r *Run) awaitAfterOpen(ctx context.Context, handoff oracle.Handoff) error {
	return trial.Until(ctx, trial.Patience, func(context.Context) error { return r.expectHook(config.AfterOpenHook, handoff) })
}

// handoffOfKilledCommand gives the first command only some seconds, and then restarts the coordinators that take over from it.
func (r *Run) handoffOfKilledCommand(ctx context.Context, command string) (oracle.Handoff, error) {
	return r.handoffBy(ctx, func(ctx context.Context, try func(context.Context) error) error {
		brief, cancel := context.WithTimeout(ctx, time.Second+time.Duration(r.Random.Int64N(int64(8*time.Second))))
		defer cancel()
		if try(brief) == nil {
			return nil
		}
		r.Logf("restarting the standby's coordinators")
		return errors.Join(r.Lab.Restart(ctx, "coordinator:"+r.Standby()), trial.Until(ctx, trial.Patience, try))
	}, r.Standby(), command)
}

func switchoverAmidBadHooks(ctx context.Context, r *Run) error {
	if err := errors.Join(r.spoilHook(config.BeforeSealHook), r.spoilHook(config.AfterOpenHook)); err != nil {
		return err
	}
	switchover, err := r.handoffOfKilledCommand(ctx, "switchover")
	if err != nil {
		return err
	}
	return errors.Join(r.expectHook(config.BeforeSealHook, switchover), r.awaitAfterOpen(ctx, switchover))
}

func failoverAmidBadHooks(ctx context.Context, r *Run) error {
	if err := errors.Join(r.spoilHook(config.AfterOpenHook), r.Lab.Kill(ctx, r.Primary())); err != nil {
		return err
	}
	failover, err := r.handoffOfKilledCommand(ctx, "failover")
	if err != nil {
		return err
	}
	return errors.Join(r.awaitAfterOpen(ctx, failover), r.Rejoin(ctx, failover))
}
