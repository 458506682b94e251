package verify

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

// A failover cannot ask the primary by which version of a collation it has chosen the partitions, so it goes by tidemark.scans.
// The next scan may be hours away. But a server loads the C library and ICU only when it starts, so the versions are compared
// once for each life of the primary's leader, and again when the standby's keys or their versions change.

// watchLibrariesEvery paces the looks at the standby's partition keys. A node on which none sorts by a library asks nothing more.
const watchLibrariesEvery = 10 * time.Second

// libraries is the last comparison of the versions of the keys' collations.
type libraries struct {
	primary   store.Leader
	standby   map[string]string // as from keyCollations
	differing []Mismatch
	agreeing  []string // as in Mismatch.Object
}

// isAbout says whether any of the findings is about one of these objects.
func isAbout(findings []Mismatch, objects ...string) bool {
	return slices.ContainsFunc(findings, func(m Mismatch) bool { return slices.Contains(objects, m.Object) })
}

// watchLibraries keeps the findings about the keys' collations up to date, until ctx ends.
func (s *Service) watchLibraries(ctx context.Context, newAudit func() *audit) error {
	var last libraries
	var logged string
	for supervise.Pause(ctx, watchLibrariesEvery) == nil {
		a := newAudit()
		a.patience = 0
		// The agent's other work reports a server that does not answer.
		_ = a.connected(ctx, func(conn *pgx.Conn) error {
			// A copy or a refill records what it could not rebuild, and the status should show that soon.
			if err := s.load(ctx, conn, a.role.Reign); err != nil {
				return err
			}
			versions, err := keyCollations(ctx, conn)
			if err != nil {
				return err
			}
			if err := s.forgetUnusedLibraries(ctx, a, conn, versions); err != nil || len(versions) == 0 {
				return err
			}
			if err := s.compareLibraries(ctx, a, conn, versions, &last); err != nil && ctx.Err() == nil && err.Error() != logged {
				logged = err.Error()
				s.Log.Warn("could not compare the collations of the partition keys with the primary's", "error", err)
			}
			return nil
		})
	}
	return context.Cause(ctx)
}

// forgetUnusedLibraries takes back the findings about collations by which no key of the standby sorts any longer.
func (s *Service) forgetUnusedLibraries(ctx context.Context, a *audit, conn *pgx.Conn, versions map[string]string) error {
	var unused []string
	for _, m := range s.Scans().Mismatches {
		name, isOfLibrary := strings.CutPrefix(m.Object, object{kind: kindKeyCollation}.String())
		if isOfLibrary && m.Detail == librariesDiffer && versions[name] == "" {
			unused = append(unused, m.Object)
		}
	}
	if len(unused) == 0 {
		return nil
	}
	return s.recordLibraries(ctx, a, conn, nil, unused)
}

// sendKeyCollations is the primary's side of compareLibraries. Unlike a dump it locks none of the application's tables.
func (s *Service) sendKeyCollations(stream grpc.ServerStreamingServer[wire.InventoryReply]) error {
	conn, err := database.Connect(stream.Context(), s.Server, "verify")
	if err != nil {
		return err
	}
	defer database.Close(conn)
	versions, err := keyCollations(stream.Context(), conn)
	if err != nil {
		return err
	}
	reply := &wire.InventoryReply{}
	for name, version := range versions {
		digest := digestOf([]string{version})
		reply.Objects = append(reply.Objects, &wire.InventoryObject{Kind: kindKeyCollation, Name: name, Digest: digest[:]})
	}
	return stream.Send(reply)
}

// compareLibraries asks the primary unless last still holds. A difference is noted again in any case, since a copy forgets it.
func (s *Service) compareLibraries(ctx context.Context, a *audit, conn *pgx.Conn, versions map[string]string, last *libraries) error {
	leader, err := s.Store.Leader(ctx, a.role.Primary, a.Server.Node)
	if err != nil {
		return err
	}
	if err := s.load(ctx, conn, a.role.Reign); err != nil {
		return err
	}
	// A verification may have found a difference since, and only a new comparison can take that back.
	if leader.Is(last.primary) && maps.Equal(versions, last.standby) && !isAbout(s.Scans().Mismatches, last.agreeing...) {
		return s.recordLibraries(ctx, a, conn, last.differing, nil)
	}
	primary, err := a.primaryInventory(ctx, &wire.InventoryRequest{Twin: a.primaryID(), KeyCollationsOnly: true})
	if err != nil {
		return err
	}
	var differing []Mismatch
	var agreeing []string
	for name, version := range versions {
		o := object{kind: kindKeyCollation, name: name}
		if theirs, found := primary.digests[o]; found && theirs != digestOf([]string{version}) {
			differing = append(differing, o.mismatch(librariesDiffer))
		} else if found {
			agreeing = append(agreeing, o.String())
		}
	}
	if err := s.recordLibraries(ctx, a, conn, differing, agreeing); err != nil {
		return err
	}
	*last = libraries{primary: leader, standby: versions, differing: differing, agreeing: agreeing}
	return nil
}

// recordLibraries adds the findings that are missing, and takes back those about the objects that agree. It leaves all others alone.
func (s *Service) recordLibraries(ctx context.Context, a *audit, conn *pgx.Conn, differing []Mismatch, agreeing []string) error {
	if err := s.load(ctx, conn, a.role.Reign); err != nil {
		return err
	}
	known := s.Scans().Mismatches
	added := slices.DeleteFunc(append([]Mismatch{}, differing...), func(m Mismatch) bool { return isAbout(known, m.Object) })
	if len(added) == 0 && !isAbout(known, agreeing...) {
		return nil
	}
	for _, m := range added {
		s.Log.Error("a partition key sorts by another version of a collation than on the primary", "object", m.Object)
	}
	// In one statement, so that nothing is lost of what a scan records meanwhile.
	if _, err := conn.Exec(ctx, `
		INSERT INTO tidemark.scans AS s (reign, finished, mismatches, good_point)
		SELECT reign, $1, $2, 0 FROM tidemark.node WHERE side = 'standby' AND reign = $4
		ON CONFLICT (singleton) DO UPDATE SET
			reign = excluded.reign,
			finished = CASE WHEN s.reign = excluded.reign THEN s.finished ELSE excluded.finished END,
			mismatches = excluded.mismatches || (
				SELECT coalesce(jsonb_agg(m), '[]') FROM jsonb_array_elements(s.mismatches) m
				WHERE s.reign = excluded.reign AND (m ->> 'object' = ANY ($3)) IS NOT TRUE)`,
		time.Time{}, added, agreeing, int64(a.role.Reign)); err != nil {
		return err
	}
	return s.load(ctx, conn, a.role.Reign)
}
