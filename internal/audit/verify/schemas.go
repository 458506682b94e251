package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/history"
	"github.com/tidemark-db/tidemark/internal/schema"
	"github.com/tidemark-db/tidemark/internal/supervise"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// schemaRounds bounds the dumps that one comparison asks of each twin.
	schemaRounds = 5
	// catchUpTimeout is how long a round waits for the standby to apply what the primary's dump saw.
	catchUpTimeout = 10 * time.Second
	// confirmAfter separates the rounds that must agree on a difference. A role that is changed from another database
	// reaches the log a moment after the primary's catalog.
	confirmAfter    = time.Second
	objectsPerReply = 2000
	shownObjects    = 50
)

// errBehind ends a comparison, since further rounds would only wait for a stream that has stopped.
var errBehind = errors.New("the standby did not catch up with the primary")

// Inventory implements wire.AuditServer.
func (s *Service) Inventory(request *wire.InventoryRequest, stream grpc.ServerStreamingServer[wire.InventoryReply]) error {
	if err := s.Admit(request.Twin); err != nil {
		return err
	}
	if request.KeyCollationsOnly {
		return s.sendKeyCollations(stream)
	}
	select {
	case s.dumping <- struct{}{}:
		defer func() { <-s.dumping }()
	case <-stream.Context().Done():
		return stream.Context().Err()
	}
	found, err := takeInventory(stream.Context(), s.Server, request.OwnRoles, nil)
	if err != nil {
		return err
	}
	if err := sendFingerprint(stream, found); err != nil {
		return err
	}
	reply := &wire.InventoryReply{OwnRoles: found.ownRoles, From: int64(found.from), Through: int64(found.through)}
	for o, digest := range found.digests {
		reply.Objects = append(reply.Objects, &wire.InventoryObject{Kind: o.kind, Schema: o.schema, Name: o.name, Digest: digest[:]})
		if len(reply.Objects) == objectsPerReply {
			if err := stream.Send(reply); err != nil {
				return err
			}
			reply = &wire.InventoryReply{From: reply.From, Through: reply.Through}
		}
	}
	return stream.Send(reply)
}

// checkSchemas compares the twins' schemas and roles. If it cannot tell whether they agree, a.uncompared says why.
func (a *audit) checkSchemas(ctx context.Context) error {
	var misbuilt string
	if err := a.connected(ctx, func(conn *pgx.Conn) (err error) {
		misbuilt, err = Misbuilt(ctx, conn)
		return err
	}); err != nil {
		return err
	}
	suspects, obstacle := a.lastingDifferences(ctx, misbuilt != "")
	names := slices.SortedFunc(maps.Keys(suspects), func(x, y object) int {
		return cmp.Or(cmp.Compare(rank(x, suspects[x]), rank(y, suspects[y])), cmp.Compare(x.schema, y.schema), cmp.Compare(x.name, y.name), cmp.Compare(x.kind, y.kind))
	})
	if obstacle != nil {
		a.uncompared = obstacle.Error()
		if len(names) > 0 {
			a.uncompared += fmt.Sprintf("; %d objects never agreed, such as %s", len(names), names[0])
		}
		return context.Cause(ctx)
	}
	for _, o := range names[:min(len(names), shownObjects)] {
		a.report(o.mismatch(suspects[o]))
	}
	if len(names) > shownObjects {
		a.report(Mismatch{In: InSchema, Detail: fmt.Sprintf("%d more objects differ.", len(names)-shownObjects)})
	}
	a.comparedSchemas = true
	return nil
}

// lastingDifferences gives the objects on which the twins disagree. With an error they are only suspects.
//
// A dump shows the present and not a sync point, so a migration can make the two dumps differ although nothing is wrong. An
// object is cleared as soon as the twins agree on it in any round. It is reported only if they disagree in every round, and if
// in two rounds no schema change fell between the two dumps. misbuilt is for addCatalogDifferences.
func (a *audit) lastingDifferences(ctx context.Context, misbuilt bool) (map[object]string, error) {
	var suspects map[object]string // nil until a round has succeeded
	var obstacle error
	quietRounds := 0
	for round := 0; round < schemaRounds && quietRounds < 2 && obstacle != errBehind; round++ {
		if quietRounds > 0 && supervise.Pause(ctx, confirmAfter) != nil {
			return suspects, context.Cause(ctx)
		}
		differences, unsettled, err := a.compareSchemas(ctx, misbuilt)
		obstacle = cmp.Or(err, unsettled, obstacle)
		if err != nil {
			continue
		}
		if suspects != nil {
			// A misbuilt object may have been renamed between two rounds.
			maps.DeleteFunc(differences, func(o object, detail string) bool {
				return suspects[o] == "" && !(misbuilt && schema.BlamesDump(detail))
			})
		}
		suspects = differences
		if len(suspects) == 0 {
			return nil, nil
		}
		if unsettled == nil {
			quietRounds++
		}
	}
	if quietRounds < 2 {
		return suspects, obstacle
	}
	return suspects, nil
}

// rank orders a list that may be cut short. First comes what a failover objects to, and then tables and roles.
func rank(o object, detail string) int {
	switch {
	case schema.BlamesDump(detail):
		return 0
	case o.kind == "TABLE" || o.kind == kindRole:
		return 1
	}
	return 2
}

func (o object) String() string {
	return schema.Object{Kind: o.kind, Schema: o.schema, Name: o.name}.String()
}

func (o object) mismatch(detail string) Mismatch {
	m := Mismatch{In: InSchema, Shard: o.schema, Object: o.String(), Detail: detail}
	switch o.kind {
	case "TABLE":
		m.Table, m.Object = o.name, ""
	case kindRole, "PASSWORD", "MEMBERSHIP", "SETTING", "PRIVILEGE", "OWNER":
		m.In = InRoles
	}
	return m
}

// compareSchemas is one round. unsettled says why the differences may mean nothing, if there are any and they may.
func (a *audit) compareSchemas(ctx context.Context, misbuilt bool) (differences map[object]string, unsettled, err error) {
	conn, err := database.Connect(ctx, a.Server, "verify")
	if err != nil {
		return nil, nil, err
	}
	defer database.Close(conn)
	var ownRoles []string
	if err := conn.QueryRow(ctx, `SELECT ARRAY(SELECT pg_get_userbyid(tidemark.own_roles()))`).Scan(&ownRoles); err != nil {
		return nil, nil, err
	}
	primary, err := a.primaryInventory(ctx, &wire.InventoryRequest{Twin: a.primaryID(), OwnRoles: ownRoles})
	if err != nil {
		return nil, nil, fmt.Errorf("could not read the primary's schema: %w", err)
	}
	applied, err := appliedThrough(ctx, conn)
	if err != nil {
		return nil, nil, err
	}
	standby, err := takeInventory(ctx, a.Server, primary.ownRoles, primary.fingerprint)
	if err != nil {
		return nil, nil, err
	}
	if differences = primary.differences(standby, misbuilt); len(differences) == 0 {
		return differences, nil, nil
	}
	// Both dumps have every schema change up to the earlier of "applied" and "from". Once the standby has applied all that
	// the primary's dump can have seen, its history has every later change that either dump may have.
	if unsettled = awaitApplied(ctx, conn, primary.through); unsettled != nil {
		return differences, unsettled, nil
	}
	var migrated bool
	if err := conn.QueryRow(ctx, `SELECT EXISTS (SELECT FROM tidemark.history WHERE u > $1 AND table_id = 0)`, int64(min(primary.from, applied))).
		Scan(&migrated); err != nil {
		return nil, nil, err
	}
	if migrated {
		unsettled = errors.New("the schema kept changing")
	}
	return differences, unsettled, nil
}

func awaitApplied(ctx context.Context, conn *pgx.Conn, u fleet.Timestamp) error {
	for giveUp := time.Now().Add(catchUpTimeout); time.Now().Before(giveUp); {
		applied, err := appliedThrough(ctx, conn)
		if err != nil || applied >= u {
			return err
		}
		if err := supervise.Pause(ctx, 20*time.Millisecond); err != nil {
			return err
		}
	}
	return errBehind
}

func appliedThrough(ctx context.Context, q database.Querier) (fleet.Timestamp, error) {
	batch, _, err := history.Newest(ctx, q, math.MaxInt64)
	return batch.U, err
}

func (a *audit) primaryInventory(ctx context.Context, request *wire.InventoryRequest) (inventory, error) {
	found := inventory{digests: map[object]fleet.Digest{}}
	twin, err := dialLeader(ctx, a.config, a.Store, a.Transport, a.role.Primary, a.Server.Node)
	if err != nil {
		return found, err
	}
	defer twin.Close()
	stream, err := wire.NewAuditClient(twin).Inventory(ctx, request)
	for err == nil {
		var reply *wire.InventoryReply
		if reply, err = stream.Recv(); err == io.EOF {
			return found, nil
		} else if err != nil {
			break
		}
		found.from, found.through = fleet.Timestamp(reply.From), fleet.Timestamp(reply.Through)
		found.ownRoles = append(found.ownRoles, reply.OwnRoles...)
		if reply.Fingerprint != nil {
			found.fingerprint = cmp.Or(found.fingerprint, &wire.Fingerprint{})
			proto.Merge(found.fingerprint, reply.Fingerprint)
		}
		for _, o := range reply.Objects {
			found.digests[object{o.Kind, o.Schema, o.Name}] = fleet.DigestFrom(o.Digest)
		}
	}
	return found, wire.FromStatus(err)
}

// differences says of each object that the two do not agree on what is wrong with it.
func (primary inventory) differences(standby inventory, misbuilt bool) map[object]string {
	ours, theirs := primary.withGroupsThat(standby), standby.withGroupsThat(primary)
	differences := map[object]string{}
	for o, digest := range ours {
		if other, found := theirs[o]; !found {
			differences[o] = schema.OnPrimaryOnly
		} else if other != digest {
			differences[o] = "The standby has it otherwise than the primary."
		}
	}
	for o := range theirs {
		if _, found := ours[o]; !found {
			differences[o] = schema.OnStandbyOnly
		}
	}
	addCatalogDifferences(differences, primary.fingerprint, standby.fingerprint, misbuilt)
	return differences
}

// withGroupsThat gives the digests, with each group that is in use as an ordinary role if the other server has it too.
func (i inventory) withGroupsThat(other inventory) map[object]fleet.Digest {
	digests := map[object]fleet.Digest{}
	for o, digest := range i.digests {
		if o.kind == kindGroupInUse {
			_, inUse := other.digests[o]
			o.kind = kindRole
			if _, plain := other.digests[o]; !plain && !inUse {
				continue
			}
		}
		digests[o] = digest
	}
	return digests
}
