// Package hook runs the commands that the configuration names for the steps of a handoff.
//
// A hook may run more than once, and late: its caller can be paused between any check and the command's start. So the caller reads
// the role record just before, and the command is told the epoch, by which it can refuse an order that is older than one it has had.
package hook

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"syscall"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// outputPatience bounds the wait for a process that the command has left behind, and that still holds its output.
const outputPatience = time.Second

// Occasion is what a hook is told, in its environment.
type Occasion struct {
	// From is the primary before, and To is the primary afterwards, in Epoch. They are the same if the role does not move.
	From, To fleet.ClusterName
	Epoch    fleet.Epoch
	// Fence is the cluster or the server to be stopped. Only the hook "fence" gets it.
	Fence string
}

func (o Occasion) environment() []string {
	variables := []string{"TIDEMARK_FROM=" + string(o.From), "TIDEMARK_TO=" + string(o.To), fmt.Sprint("TIDEMARK_EPOCH=", o.Epoch)}
	if o.Fence != "" {
		variables = append(variables, "TIDEMARK_FENCE="+o.Fence)
	}
	return variables
}

// Failure says that a hook's command did not succeed.
type Failure struct {
	name  config.HookName
	cause error
}

func (f *Failure) Error() string { return fmt.Sprintf("the hook %q failed: %v", f.name, f.cause) }

// Run gives a hook's command to the shell, and fails unless it exits 0 within hooks.timeout. It does nothing if none is configured.
func Run(ctx context.Context, hooks config.Hooks, name config.HookName, occasion Occasion, output io.Writer) error {
	command := hooks.Command(name)
	if command == "" {
		return nil
	}
	limited, cancel := context.WithTimeout(ctx, hooks.Timeout)
	defer cancel()
	cmd := exec.CommandContext(limited, "/bin/sh", "-c", command)
	cmd.Env, cmd.Stdout, cmd.Stderr = append(cmd.Environ(), occasion.environment()...), output, output
	cmd.WaitDelay = outputPatience
	err := runInGroup(cmd)
	switch {
	case err == nil || errors.Is(err, exec.ErrWaitDelay):
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case limited.Err() != nil:
		err = fmt.Errorf("it did not end within %v, and was killed", hooks.Timeout)
	}
	return problem.New(problem.Refused, "cannot go on: %w", &Failure{name, err}).
		WithHint("Mend what its output says, and run this again. hooks.%s and hooks.timeout are in the configuration.", name)
}

// runInGroup keeps what a command has started from acting after it has been given up, or after this process has been killed. In the second
// case nobody would keep its time limit, and it might hold a lock that the next run needs. So its process group is led by a warden,
// which kills the group when our end of a pipe closes. A command that ends by itself may leave a daemon behind.
func runInGroup(cmd *exec.Cmd) error {
	warden := exec.Command("/bin/sh", "-c", "trap '' HUP INT TERM; read -r line; kill -s KILL 0")
	warden.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if _, err := warden.StdinPipe(); err != nil { // Wait closes it
		return err
	}
	if err := warden.Start(); err != nil {
		return err
	}
	defer func() {
		_ = warden.Process.Kill()
		_ = warden.Wait()
	}()
	group := warden.Process.Pid
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group}
	cmd.Cancel = func() error { return syscall.Kill(-group, syscall.SIGKILL) }
	return cmd.Run()
}
