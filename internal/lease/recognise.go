package lease

import (
	"context"
	"slices"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/partner"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

// A server whose machine is taken back with its memory is still the admitted life, and its lease would simply be renewed. So each
// renewal shows it the last notes that others have from its life: see extension/src/node/serial.c.

// formerPatience is how long a renewal waits for a partner that it replaces. That one is usually dead or frozen, and commits are waiting.
const formerPatience = 100 * time.Millisecond

// askEtcd asks for a renewal that names found as the partner. No lease comes of it unless the server recognises what
// etcd and its partners have.
func (k *keeper) askEtcd(ctx context.Context, r store.Renewal, found partner.Found) (store.Verdict, error) {
	if err := k.number(ctx, &r, found.Serial); err != nil {
		return store.Verdict{}, err
	}
	finish := k.askFormerPartners(ctx, r.Heard, found.Name)
	v, err := k.env.Store.Renew(ctx, r)
	switch {
	case err != nil:
		return v, err
	case v.Unrecognised != nil:
		k.recorded = *v.Unrecognised
	case v.Allowed:
		k.recorded = r.Heard
	}
	return v, finish()
}

// madeNotes reports whether a running life has made all of these notes. If it has not, the server fences itself.
func madeNotes(ctx context.Context, q database.Querier, serials ...[]byte) (own bool, err error) {
	if serials = slices.DeleteFunc(slices.Clone(serials), func(s []byte) bool { return s == nil }); len(serials) == 0 {
		return true, nil
	}
	err = q.QueryRow(ctx, `SELECT bool_and(tidemark.peer_recognise(serial)) FROM unnest($1::bytea[]) serial`, serials).Scan(&own)
	return own, err
}

func recognise(ctx context.Context, env Env, q database.Querier, serials ...[]byte) error {
	if own, err := madeNotes(ctx, q, serials...); own || err != nil {
		return err
	}
	return oldDisk(Observation{Leader: store.Leader{Server: env.Server.Name}}, takenBack)
}

// RequireOwnNotes comes before each stream of a primary's log. A server that was taken back logs marks until it finds out, and a sync point
// on one of those would pass the commits that it has lost. A revert breaks the stream that was open, so this is where they are stopped.
// It needs the word of etcd or of a partner.
func RequireOwnNotes(ctx context.Context, env Env, q database.Querier, role fleet.Role) error {
	asking, cancel := context.WithTimeout(ctx, askPatience(role))
	defer cancel()
	incumbent, silence := env.Store.Incumbent(asking, role, env.Server.Cluster, env.Server.Node)
	var present string
	if err := q.QueryRow(ctx, `SELECT partner FROM tidemark.hearing()`).Scan(&present); err != nil {
		return err
	}
	names := incumbent.Heard.Partners
	if present != "" && !slices.Contains(names, present) {
		names = append(names, present)
	}
	asking, cancel = context.WithTimeout(ctx, askPatience(role)/3)
	defer cancel()
	serials := partner.Serials(asking, env.Config, env.Transport, env.Server, names)
	// The server also fails an empty serial, if it has found out before.
	if err := recognise(ctx, env, q, append(serials, incumbent.Heard.Note, []byte{})...); err != nil {
		return err
	}
	if silence != nil && len(serials) == 0 {
		return problem.New(problem.Unreachable, "could not stream from %q: neither its partner nor etcd says what it has heard from that server: %w", env.Server.Name, silence).
			WithHint("Start one of them, or mend the way to it.")
	}
	return nil
}

// number gives a renewal its serial, and says up to which token etcd's record may be replaced: that of the server's last lease, or
// that of a record which etcd was seen to hold and the server recognises. ofPartner is the serial that the chosen partner keeps.
func (k *keeper) number(ctx context.Context, r *store.Renewal, ofPartner []byte) error {
	if err := recognise(ctx, k.env, k.conn, ofPartner, k.recorded.Note); err != nil {
		return err
	}
	err := k.conn.QueryRow(ctx, `SELECT note, redeemed FROM tidemark.lease_number()`).Scan(&r.Heard.Note, (*int64)(&r.Replaces))
	if err == nil && k.role.Upgraded() {
		// A damaged page under an idle server's last commit must not end its leases, so the record then goes without a checksum.
		_ = k.conn.QueryRow(ctx, `SELECT greatest(tidemark.lease_log_checksum($1), 0)`, int64(r.Heard.Through)).Scan(&r.Heard.Checksum)
	}
	if k.recorded.Life == r.Heard.Life {
		r.Replaces = max(r.Replaces, k.recorded.Serial)
	}
	return err
}

// askFormerPartners starts to ask those who may have heard commits since the last renewal, other than the chosen partner. The result
// waits for their answers, and shows those to the server.
func (k *keeper) askFormerPartners(ctx context.Context, heard store.Heard, chosen string) (finish func() error) {
	former := slices.DeleteFunc(slices.Clone(heard.Partners), func(name string) bool { return name == chosen })
	if len(former) == 0 || k.env.Transport == nil {
		return func() error { return nil }
	}
	said := make(chan [][]byte, 1)
	go func() {
		asking, cancel := context.WithTimeout(ctx, formerPatience)
		defer cancel()
		said <- partner.Serials(asking, k.env.Config, k.env.Transport, k.env.Server, former)
	}()
	return func() error { return recognise(ctx, k.env, k.conn, <-said...) }
}
