package store

import (
	"context"
	"strconv"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/tidemark-db/tidemark/internal/fleet"
)

// Overview is the deployment at one instant, for people who look at it.
type Overview struct {
	Role fleet.Role // zero before "tidemark init"
	Head fleet.Marker
	// Cluster is the id of the etcd cluster that answered.
	Cluster string
	// Removed says that "tidemark remove" has erased the deployment.
	Removed bool
	// Secured is the secured watermark. It is never below the head's U.
	Secured fleet.Timestamp
	// Suspension is that of tidemark.max_loss, or nil if none is in force.
	Suspension *Suspension
	// Leaders has the admitted leader of each node, by cluster and node.
	Leaders map[[2]string]fleet.ServerName
	// Elected has the clusters whose elected coordinator is in touch with etcd.
	Elected map[fleet.ClusterName]bool
	// LastPoints are those of the retired nodes, as far as they have been noted.
	LastPoints map[fleet.NodeName]fleet.Marker
}

// Overview reads it all in one request.
func (s *Store) Overview(ctx context.Context) (o Overview, err error) {
	leaders := s.prefix + "leaders/"
	reply, err := s.txn(ctx, nil, []clientv3.Op{
		clientv3.OpGet(s.roleKey()), clientv3.OpGet(s.headKey()), clientv3.OpGet(leaders, clientv3.WithPrefix()), s.readLastPoints(),
		clientv3.OpGet(s.securedKey()),
		clientv3.OpGet(s.coordinatorKey(""), clientv3.WithPrefix(), clientv3.WithKeysOnly()),
		clientv3.OpGet(s.suspensionsKey()),
		clientv3.OpGet(s.removalKey(), clientv3.WithCountOnly()), // the last
	})
	if err != nil {
		return o, err
	}
	o.Cluster = strconv.FormatUint(reply.Header.ClusterId, 16)
	o.Removed = reply.Responses[len(reply.Responses)-1].GetResponseRange().GetCount() > 0
	if o.Role.Revision, err = decodeReply(reply, 0, &o.Role); err != nil {
		return o, err
	}
	if _, err = decodeReply(reply, 1, &o.Head); err != nil {
		return o, err
	}
	secured, err := decodeSecured(reply, 4, o.Role, o.Head)
	if err != nil {
		return o, err
	}
	o.Secured = secured.Through
	var suspensions Suspensions
	if _, err = decodeReply(reply, 6, &suspensions); err != nil {
		return o, err
	}
	o.Suspension = suspensions.InForce(o.Role.Reign)
	o.Leaders = map[[2]string]fleet.ServerName{}
	for _, kv := range reply.Responses[2].GetResponseRange().GetKvs() {
		var leader Leader
		if err := decode(kv.Key, kv.Value, &leader); err != nil {
			return o, err
		}
		cluster, node, _ := strings.Cut(strings.TrimPrefix(string(kv.Key), leaders), "/")
		o.Leaders[[2]string{cluster, node}] = leader.Server
	}
	o.Elected = map[fleet.ClusterName]bool{}
	for _, kv := range reply.Responses[5].GetResponseRange().GetKvs() {
		o.Elected[fleet.ClusterName(strings.TrimPrefix(string(kv.Key), s.coordinatorKey("")))] = true
	}
	o.LastPoints, err = s.decodeLastPoints(reply.Responses[3])
	return o, err
}

// Leader is the server that was last admitted for a node, if any was.
func (o Overview) Leader(cluster fleet.ClusterName, node fleet.NodeName) fleet.ServerName {
	return o.Leaders[[2]string{string(cluster), string(node)}]
}

// MemberHealth is what one member of etcd says of itself.
type MemberHealth struct {
	Name, Site, Version string
	Room                Room
	// Err is set if it does not answer, or is cut off from the quorum.
	Err error
}

// ErrMemberLostDisk is the answer of a member whose disk is old or empty. It waits for a quorum of the others to take it in again.
var ErrMemberLostDisk = status.Error(codes.Unavailable, "this member of etcd has an old or empty disk, and has not joined the others yet")

// ErrMemberBehind is the answer of a member that lacks something which etcd has confirmed, as do all its peers that answer. It waits
// for the others.
var ErrMemberBehind = status.Error(codes.Unavailable, "this member of etcd lacks writes that were confirmed, and waits for a peer that has them")

// WentBack is what a member finds if every peer answers, and they all lack it. ErrWentBack is its answer then.
const WentBack = "every member of etcd lacks writes that it has confirmed to an agent or a coordinator"

// ErrWentBack lasts until etcd is rebuilt, or a member is given its latest disk again.
var ErrWentBack = status.Error(codes.Unavailable, WentBack)

// Says reports whether the member has given one of these answers.
func (m MemberHealth) Says(answer error) bool { return isAnswer(m.Err, answer) }

func isAnswer(err, answer error) bool {
	return err != nil && status.Convert(err).Message() == status.Convert(answer).Message()
}

// Members asks every member by itself, and waits for all of them.
func (s *Store) Members(ctx context.Context) []MemberHealth {
	all := make([]MemberHealth, len(s.members))
	done := make(chan struct{})
	for i, m := range s.members {
		go func() {
			// Client.Status would make a new connection each time.
			reply, err := pb.NewMaintenanceClient(m.client.ActiveConnection()).Status(clientv3.WithRequireLeader(ctx), &pb.StatusRequest{})
			if all[i] = (MemberHealth{Name: m.Name, Site: m.Site, Err: err}); err == nil {
				all[i].Version, all[i].Room = reply.Version, roomOf(reply)
			}
			done <- struct{}{}
		}()
	}
	for range all {
		<-done
	}
	return all
}
