package restore

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/sealing"
)

// openForAgent gives the node its itinerary with the secrets. A node of the deployment must have them, so it needs every key.
func (n *node) openForAgent(cfg *config.Config) (err error) {
	if n.keys, err = identity.NodeKeys(cfg, n.server); err != nil {
		return err
	}
	return n.take(n.Itinerary)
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
	return n.take(it)
}

// queueEndOfSecrets ends a refill or a salvage.
func (n *node) queueEndOfSecrets(statements *pgx.Batch) {
	if n.Manifest.KeepsSecrets() {
		initcopy.QueueForgetSecrets(statements)
	} else {
		initcopy.QueueReturnSecrets(statements, n.log)
	}
}
