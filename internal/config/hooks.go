package config

import (
	"fmt"
	"time"
)

// Hooks are commands for the shell. Each runs on the machine of whoever takes that step.
type Hooks struct {
	// BeforeSeal runs just before a switchover stops writes, and AfterOpen once the primary takes them in a new epoch. Together they let a
	// pooler hide a handoff from its clients. Clients that find the primary by themselves need neither. See
	// journal/hooks-that-a-pooler-can-follow.md.
	BeforeSeal string `yaml:"before_seal,omitempty"`
	AfterOpen  string `yaml:"after_open,omitempty"`
	// Fence stops what an operator says is down, so that nothing rests on that word alone. There is none by default, because only
	// the operator knows how to cut a region's power or network. Set one wherever that can be done from outside the region. See
	// journal/a-fence-that-is-closed-by-default.md.
	Fence   string        `yaml:"fence,omitempty"`
	Timeout time.Duration `yaml:"timeout,omitempty"` // of one run
}

// HookName is a hook's key in the configuration.
type HookName string

// The hooks. docs/operating/hooks.md says when each runs.
const (
	BeforeSealHook HookName = "before_seal"
	AfterOpenHook  HookName = "after_open"
	FenceHook      HookName = "fence"
)

func (h *Hooks) commands() map[HookName]*string {
	return map[HookName]*string{BeforeSealHook: &h.BeforeSeal, AfterOpenHook: &h.AfterOpen, FenceHook: &h.Fence}
}

// Command is empty for a hook that is not set.
func (h Hooks) Command(name HookName) string { return *h.commands()[name] }

// Set gives a hook its command.
func (h *Hooks) Set(name HookName, command string) error {
	place, known := h.commands()[name]
	if !known {
		return fmt.Errorf("there is no hook %q; use %q, %q or %q", name, BeforeSealHook, AfterOpenHook, FenceHook)
	}
	*place = command
	return nil
}
