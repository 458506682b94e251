package store

import (
	"time"

	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
)

// RequireUnpaused refuses what needs a new sync point, or would take a node from the one at which the standby is held.
func RequireUnpaused(role fleet.Role, action string) error {
	if !role.Paused() {
		return nil
	}
	return problem.New(problem.Refused, "cannot %s: the standby is paused", action).
		WithDetail("%s paused it at %s. Nothing was changed.", role.Pause.By, role.Pause.At.Format(time.RFC3339)).
		WithHint(`Once you no longer need the sync point at which it is held, run "tidemark resume".`)
}
