package resolver

import "context"

// Announce is the part of Run that announces, so that a test's transactions are not taken for abandoned meanwhile.
func Announce(ctx context.Context, env Env) error { return env.announce(ctx) }
