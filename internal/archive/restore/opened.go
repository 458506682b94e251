package restore

import (
	"context"
	"regexp"
	"slices"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// openForAgent gives the node its itinerary with the secrets. A node of the deployment must have them, so it needs every key.
func (n *node) openForAgent(cfg *config.Config) (err error) {
	n.forAgent = true
	if n.leavesSecretsOut {
		return nil
	}
	if n.keys, err = identity.NodeKeys(cfg, n.server); err != nil {
		return err
	}
	return n.take(n.Itinerary)
}

// openUnlessWaived is openForAgent, with a way out for a key that is lost for good. Only an operator can know that it is.
func (n *node) openUnlessWaived(ctx context.Context, cfg *config.Config) error {
	cause := n.openForAgent(cfg)
	if !problem.Has(cause, sealing.KeyMissing) {
		return cause
	}
	err := n.conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.waived_secrets WHERE point = $1)`, int64(n.Point)).Scan(&n.leavesSecretsOut)
	if err != nil || n.leavesSecretsOut {
		return err
	}
	return problem.New(sealing.KeyMissing, "%w", cause).
		WithDetail(`If every copy of the key is lost, the node can do without the archive's passwords, options of foreign objects and custom settings. `+
			`For that, run there: SET tidemark.internal = on; INSERT INTO tidemark.waived_secrets VALUES (%d)`, n.Point).
		WithHint("%s", problem.From(cause).Hint)
}

// hasSecrets is false if the node must make do with those that it has.
func (n *node) hasSecrets() bool { return !n.leavesSecretsOut && n.KeepsSecrets() }

var readsSetting = regexp.MustCompile(`(?i)current_setting`)

// mayLackSetting reports whether a function may read a custom setting that a restore has left out. An index that then fails is left
// unbuilt, since the rows matter more. A node that is to take writes cannot do without its indexes.
func (n *node) mayLackSetting() bool {
	return n.leavesSecretsOut && !n.forAgent && (slices.ContainsFunc(n.SchemaChanges, readsSetting.Match) ||
		slices.ContainsFunc(n.Manifest.Schema.Steps, func(s *wire.CopyStep) bool { return readsSetting.MatchString(s.Sql) }))
}

// openIfPossible is openForAgent for a restore, which leaves out all of a node's secrets if it lacks a key to any.
func (n *node) openIfPossible(keys sealing.Ring) error {
	n.keys = keys
	err := n.take(n.Itinerary)
	if problem.Has(err, sealing.KeyMissing) {
		n.leavesSecretsOut = true
		return nil
	}
	return err
}

// take makes an itinerary from the archive the node's.
func (n *node) take(it *archive.Itinerary) (err error) {
	if !n.leavesSecretsOut {
		it, err = it.Opened(n.keys)
	}
	if err == nil {
		n.Itinerary = it
	}
	return err
}

// follow takes up a restore on the route that it began with, and with or without secrets as it began.
func (n *node) follow(ctx context.Context) error {
	if n.plan.Route.Equal(n.Route) && n.plan.WithoutSecrets == n.leavesSecretsOut {
		return nil
	}
	it, err := n.archive.Follow(ctx, n.plan.Route)
	if err != nil {
		return err
	}
	n.leavesSecretsOut = n.plan.WithoutSecrets
	return n.take(n.advance.extend(it))
}

// queueEndOfSecrets ends a refill or a salvage.
func (n *node) queueEndOfSecrets(statements *pgx.Batch) {
	statements.Queue(`DELETE FROM tidemark.waived_secrets`)
	if n.hasSecrets() {
		initcopy.QueueForgetSecrets(statements)
	} else {
		initcopy.QueueReturnSecrets(statements, n.log)
	}
}
