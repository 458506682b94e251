package status

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
	"github.com/tidemark-db/tidemark/internal/truetime"
	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	// RenewWithin is how long before a certificate expires that operators are told.
	RenewWithin = 30 * 24 * time.Hour
)

// warn merges warnings that differ only in their subject.
func (d *diagnosis) warn(code, subject, fact, hint string) {
	for i, w := range d.report.Warnings {
		if w.Fact == fact {
			d.report.Warnings[i].Subjects = append(w.Subjects, subject)
			return
		}
	}
	d.report.Warnings = append(d.report.Warnings, Warning{code, []string{subject}, fact, hint})
}

func (d *diagnosis) findWarnings() {
	for _, p := range d.pairs {
		d.checkOpenWriter(p.primary)
		d.checkPartner(p.primary)
		if strays := p.primary.database().GetStrays(); len(strays) > 0 {
			d.warn("not_replicated", string(p.primary.server), "tables that were made behind Tidemark's back are not replicated: "+strings.Join(strays, ", "),
				`Run "tidemark recopy" for that node, or drop them with tidemark.internal on.`)
		}
		// A handoff waits for such a node in silence, and no holdup is looked for during one.
		for i, s := range []side{p.primary, p.standby} {
			// Another cause may have been found first, such as a gap whose new copy cannot commit.
			h := p.lacksReplica(s, []Stage{StageMark, StageApply}[i])
			said := slices.ContainsFunc(d.report.HoldingBack, func(o Holdup) bool { return o.Server == h.Server && o.Code == h.Code })
			if s.database().GetLacksReplica() && !said {
				d.warn(h.Code, h.Server, h.Cause, h.Hint)
			}
		}
		if db := p.primary.database(); db != nil && db.Failure == nil && !db.Writable && !db.LacksReplica && d.Role.Phase == fleet.Open {
			code, fact, hint := p.whyFenced(d.Role.Epoch)
			d.warn(code, string(p.primary.server), fact, hint)
		}
	}
	d.checkShards()
	d.checkClocks()
	for _, member := range d.Etcd {
		if member.Err != nil {
			d.warn("etcd_member_down", member.Name, "a member of etcd is down or cut off", "Bring it back. Writes stop if a majority is lost.")
		}
		if member.Room.IsShort() && !member.Room.Full {
			d.warn("etcd_filling", member.Name, "a member of etcd uses over half of its quota, and writes stop when that is reached", store.RoomHint)
		}
	}
	for _, node := range d.Role.Nodes {
		if d.Config.Cluster(d.Role.Primary).Node(node).Name == "" {
			d.warn("unlisted_node", string(node), "a member is missing from this configuration", "Use the deployment's current file.")
		}
	}
	for _, cluster := range d.Config.Clusters {
		if holdups := d.report.HoldingBack; len(holdups) > 0 && holdups[0].Region == cluster.Name && d.silent(cluster.Name) {
			continue // the holdup says so for all of its processes
		}
		for _, c := range cluster.Coordinators {
			d.checkProcess("a coordinator", c.Name, d.Coordinators[c.Name])
		}
		for _, server := range cluster.Servers() {
			d.checkProcess("an agent", string(server.Name), d.Agents[server.Name])
			d.checkServer(string(server.Name), cluster.Name == d.Role.Standby, d.Agents[server.Name].Status)
		}
	}
}

func (d *diagnosis) blamed(process string) bool {
	return slices.ContainsFunc(d.report.HoldingBack, func(h Holdup) bool { return h.Server == process && h.Node != "" })
}

func (d *diagnosis) checkProcess(kind, name string, a Answer) {
	if a.Err != nil && !d.blamed(name) {
		d.warn("process_down", name, kind+" does not answer: "+Reason(a.Err), "Start or resume it, or mend the way to it.")
	}
	if a.Status.GetTimeUnagreed() {
		d.warn(string(truetime.Unagreed), name, "a process has found no time that most wall clocks agree on", "See runbooks/wrong-clock.md.")
	}
	if expires := a.Status.GetCertificateExpiresUnix(); expires != 0 && time.Unix(expires, 0).Sub(d.At) < RenewWithin {
		d.warn("certificate_expiring", name, "a certificate expires within 30 days", `Run "tidemark certs renew", and hand out the new files.`)
	}
}

func (d *diagnosis) checkServer(name string, onStandby bool, s *wire.ProcessStatus) {
	db := s.GetDatabase()
	switch f := s.GetDutyFailure(); {
	case d.blamed(name) || d.Role.Epoch == 0:
	case db.GetFailure().GetCode() == string(problem.Unreachable):
		d.warn("server_down", name, "a server does not answer its agent", "Look at that server and its log. If it is down or paused, start or resume it.")
	case db.GetFailure() != nil && (f == nil || db.Failure.Code != string(database.NotEnrolled)):
		d.warn(cmp.Or(db.Failure.Code, "failing"), name, oneLine(db.Failure.Fact), cmp.Or(db.Failure.Hint, "Read the server's log."))
	case f != nil:
		d.warn(cmp.Or(f.Code, "failing"), name, f.Fact, cmp.Or(f.Hint, "Read the agent's log."))
	}
	if limit := db.GetRetainedWalLimit(); limit > 0 && db.RetainedWalBytes > limit/2 {
		d.warn("wal_retained", name, "the slot holds over half of max_slot_wal_keep_size",
			"Mend what holds sync points back, or raise the limit. At the limit the node has to be copied again.")
	}
	if millis(db.GetClockAheadMs()) > fleet.ClockBound {
		d.warn("clock_ahead", name, "timestamps run ahead of the time of day, so commits may be missing from sync points for that long", "See runbooks/wrong-clock.md.")
	}
	for _, disk := range []*wire.Disk{s.GetDataDisk(), s.GetStateDisk()} {
		if disk.GetFreeBytes() < disk.GetTotalBytes()/20 {
			d.warn("disk_full", name, "a disk is over 95% full", "Add room.")
			break
		}
	}
	// Every agent reports on its verification, so one with no chores at all has not answered.
	archives := slices.ContainsFunc(s.GetChores(), func(c *wire.Chore) bool { return c.Name == wire.ChoreArchive })
	if d.Config.Archive.URL != "" && len(s.GetChores()) > 0 && !archives {
		d.warn("archive_behind", name, "an agent does not archive, since it was started without archive.url", "Give it this configuration, and restart it.")
	}
	for _, chore := range s.GetChores() {
		if f := chore.Failure; f != nil && (onStandby || chore.Name != wire.ChoreVerify) {
			d.warn(cmp.Or(f.Code, "failing"), name, chore.Name+": "+f.Fact, cmp.Or(f.Hint, "Read the agent's log."))
		}
	}
}

// checkRetired holds the archived sync point back for each retired node that is still listed, until it has archived its last.
func (d *diagnosis) checkRetired() {
	for _, node := range slices.Sorted(maps.Keys(d.Role.Keepers)) {
		servers := d.Config.Cluster(d.Role.Keepers[node]).Node(node).Servers
		if len(servers) == 0 || d.Config.Archive.URL == "" {
			continue
		}
		var through uint64
		var failing bool
		for _, server := range servers {
			for _, chore := range d.Agents[server.Name].Status.GetChores() {
				if chore.Name == wire.ChoreArchive {
					through = max(through, chore.Point)
					failing = failing || chore.Failure != nil
				}
			}
		}
		last, noted := d.LastPoints[node]
		// If a rebuild has lost the note, the node is taken to be behind unless its agent archives without a failure.
		isLost := noted && last.Number == 0
		behind := through < last.Number || isLost && (through == 0 || failing)
		if !noted || behind {
			d.report.Archived = min(d.report.Archived, through)
		}
		if behind {
			d.warn("archive_behind", string(node), "no agent of a retired node says that its last sync point is archived",
				`Keep its agents running until "tidemark retire" has succeeded. Then take it out of the configuration.`)
		}
	}
}

// checkShards may see a shard twice in the instant of its move, since the nodes are not asked in one snapshot.
//
// A fleet may also have the same schema on each node, and route by node. Then no shard has just one owner, and nothing is wrong.
func (d *diagnosis) checkShards() {
	owners := map[string][]string{}
	for _, p := range d.pairs {
		if db := p.primary.database(); db.GetFailure() == nil {
			for _, shard := range db.GetShards() {
				owners[shard] = append(owners[shard], string(p.name))
			}
		}
	}
	if !slices.ContainsFunc(slices.Collect(maps.Values(owners)), func(nodes []string) bool { return len(nodes) == 1 }) {
		return
	}
	for _, shard := range slices.Sorted(maps.Keys(owners)) {
		if nodes := owners[shard]; len(nodes) > 1 {
			d.warn("shard_owned_twice", fmt.Sprintf("%s (%s)", shard, strings.Join(nodes, ", ")), "a shard exists on more than one node",
				"Clients may write to either. Finish or undo its move, and give a copy in the making a name that is not a shard's.")
		}
	}
}
