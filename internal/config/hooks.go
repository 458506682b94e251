package config

import (
	"fmt"
	"time"
)

// Hooks are commands for the shell. Each runs on the machine of whoever takes that step.
type Hooks struct {
	// Fence stops what an operator says is down, so that nothing rests on that word alone. There is none by default, because only
	// the operator knows how to cut a region's power or network. Set one wherever that can be done from outside the region. See
	// journal/a-fence-that-is-closed-by-default.md.
	Fence   string        `yaml:"fence,omitempty"`
	Timeout time.Duration `yaml:"timeout,omitempty"` // of one run
}

// HookName is a hook's key in the configuration.
type HookName string

// FenceHook runs before every command that rests on the word that something is down.
const FenceHook HookName = "fence"

func (h *Hooks) commands() map[HookName]*string { return map[HookName]*string{FenceHook: &h.Fence} }

// Command is empty for a hook that is not set.
func (h Hooks) Command(name HookName) string { return *h.commands()[name] }

// Set gives a hook its command.
func (h *Hooks) Set(name HookName, command string) error {
	place, known := h.commands()[name]
	if !known {
		return fmt.Errorf("there is no hook %q; there is only %q", name, FenceHook)
	}
	*place = command
	return nil
}
