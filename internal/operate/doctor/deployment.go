package doctor

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/identity"
	"github.com/tidemark-db/tidemark/internal/operate/status"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/store"
)

var inlinePassword = regexp.MustCompile(`\bpassword\s*=|://[^/@:]*:[^/@]+@`)

func (r *Report) checkSecurity(cfg *config.Config, noCertificate error) {
	if cfg.TLS.Disabled {
		r.add(Security, Warning, cfg.Path, "TLS is disabled, so anyone who can connect may read rows and force a failover",
			`Run "tidemark certs", and remove tls.disabled.`)
	} else if p := problem.From(noCertificate); p != nil {
		r.add(Security, Failure, cfg.TLS.Dir, p.Error(), p.Hint)
	} else {
		r.checkCertificates(cfg)
	}
	servers := append(cfg.Clusters[0].Servers(), cfg.Clusters[1].Servers()...)
	if readableByAll(cfg.Path) && slices.ContainsFunc(servers, func(s config.Server) bool { return inlinePassword.MatchString(s.Conninfo) }) {
		r.add(Security, Warning, cfg.Path, "the file holds a superuser's password, and everyone may read it",
			"Move the password to a file of its own, and name that with passfile= in the conninfo.")
	}
}

func readableByAll(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().Perm()&0o004 != 0
}

func (r *Report) checkCertificates(cfg *config.Config) {
	holders, _ := identity.List(cfg.TLS.Dir) // other people's files may be closed to the caller
	for _, holder := range holders {
		if !holder.Revoked && time.Until(holder.Expires) < status.RenewWithin {
			r.add(Security, Warning, holder.Name, "the certificate expires within 30 days", `Run "tidemark certs renew", and hand out the new files.`)
		}
		if path := identity.File(cfg.TLS.Dir, holder.Name); readableByAll(path) {
			r.add(Security, Warning, path, "everyone may read the private key", "chmod 600 it.")
		}
	}
}

func (r *Report) checkEtcd(cfg *config.Config, all *facts) {
	bySite := map[string]int{}
	for _, member := range cfg.Etcd {
		bySite[member.Site]++
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		if 2*bySite[site] >= len(cfg.Etcd) {
			r.add(Etcd, Failure, "site "+site, "etcd has no quorum without this site, so its loss would stop writes and prevent a failover",
				"Spread etcd over three sites: both regions and a witness.")
		}
	}
	if all.fleet == nil {
		r.Unchecked = append(r.Unchecked, Processes)
		return
	}
	if all.unguarded && !cfg.TLS.Disabled {
		level := Failure
		if cfg.Waives(config.GuardedEtcd) || all.fleet.Role.Epoch != 0 { // only "tidemark init" demands it
			level = Warning
		}
		r.add(Security, level, "etcd", store.UnguardedFact, store.UnguardedFix)
	}
	if all.fleet.Contradiction != "" {
		r.add(Etcd, Failure, "etcd", all.fleet.Contradiction, `Run "tidemark rebuild". See docs/runbooks/lost-etcd.md.`)
	}
	answering := 0
	for _, member := range all.fleet.Etcd {
		if member.Err == nil {
			answering++
		}
	}
	for _, member := range all.fleet.Etcd {
		switch {
		case member.Says(store.ErrWentBack): // reported above
		case member.Says(store.ErrMemberBehind):
			r.add(Etcd, Failure, member.Name, "the member lacks writes that etcd has confirmed, and waits for a peer that has them",
				`Bring back the members that do not answer. If their disks are gone for good, run "tidemark rebuild".`)
		case member.Err != nil && 2*answering > len(cfg.Etcd):
			r.add(Etcd, Warning, member.Name, "the member does not answer, so one more loss would stop writes", `Start it: "tidemark witness --name NAME".`)
		case member.Err != nil:
			r.add(Etcd, Failure, member.Name, "the member does not answer, and etcd has no quorum: "+status.Reason(member.Err),
				`Start it: "tidemark witness --name NAME".`)
		case member.Room.Full:
			r.add(Etcd, Failure, member.Name, "etcd has reached its quota, so it takes no sync points and renews no leases", store.RoomHint)
		case member.Room.IsShort():
			r.add(Etcd, Warning, member.Name, "the member uses over half of its quota, and writes stop when that is reached", store.RoomHint)
		case strings.HasPrefix(member.Version, "3.4."), strings.HasPrefix(member.Version, "3.3."):
			r.add(Etcd, Warning, member.Name, "Tidemark has not been tested with etcd "+member.Version, "Upgrade to etcd 3.7.")
		}
	}
}

// checkRole finds where the deployment's record in etcd differs from what the file, or this release, would have one expect.
func (r *Report) checkRole(cfg *config.Config, role fleet.Role) {
	if role.Epoch == 0 {
		return
	}
	const fix = `Put that back in the file. It is fixed by "tidemark init", and can be changed only after "tidemark remove".`
	if role.Lease != cfg.Lease {
		r.add(Settings, Failure, cfg.Path, fmt.Sprintf("the deployment goes by lease: %v, and not by the file", role.Lease), fix)
	}
	if interval := time.Duration(role.Grid); interval != cfg.Interval {
		r.add(Settings, Failure, cfg.Path, fmt.Sprintf("the deployment goes by interval: %v, and not by the file", interval), fix)
	}
	if !role.Upgraded() {
		r.add(Processes, Warning, cfg.Deployment, "the deployment has the former release's format, so some of this release's safeguards are not in force",
			`Follow docs/runbooks/upgrade.md, which ends with "tidemark upgrade".`)
	}
}

func (r *Report) checkProcesses(cfg *config.Config, all *facts) {
	if cfg.Archive.URL == "" {
		level := Failure
		if cfg.Waives(config.NoArchive) || all.fleet != nil && all.fleet.Role.Epoch != 0 { // only "tidemark init" demands one
			level = Warning
		}
		r.add(Processes, level, cfg.Path, fmt.Sprintf("there is no archive, so sync points older than %v cannot be restored", cfg.Retention.History),
			"Set archive.url.")
	}
	for _, cluster := range cfg.Clusters {
		if len(cluster.Coordinators) < 2 {
			r.add(Processes, Warning, string(cluster.Name), "the cluster has one coordinator, whose loss would stop sync points", "List a second.")
		}
	}
	if all.fleet == nil {
		return
	}
	r.checkRole(cfg, all.fleet.Role)
	if role := all.fleet.Role; role.Paused() {
		r.add(Processes, Warning, string(role.Standby), "the standby is paused, so its spools and the primary's slots are filling", `Run "tidemark resume".`)
	}
	wrong := all.fleet.WrongClocks()
	for _, name := range slices.Sorted(maps.Keys(wrong)) {
		if _, err := cfg.Server(fleet.ServerName(name)); err != nil { // a server's clock is read directly
			r.add(Clocks, Warning, name, fmt.Sprintf("the clock is %v from the fleet's", wrong[name].Abs().Round(100*time.Millisecond)), "Run chrony or another NTP client.")
		}
	}
	level := Failure
	if all.fleet.Role.Epoch == 0 { // before "tidemark init" they need not run
		level = Warning
	}
	for _, cluster := range cfg.Clusters {
		for _, server := range cluster.Servers() {
			if err := all.fleet.Agents[server.Name].Err; err != nil {
				r.add(Processes, level, string(server.Name), "the agent does not answer: "+status.Reason(err), `Start it: "tidemark agent --server NAME".`)
			}
		}
		for _, coordinator := range cluster.Coordinators {
			if err := all.fleet.Coordinators[coordinator.Name].Err; err != nil {
				r.add(Processes, level, coordinator.Name, "the coordinator does not answer: "+status.Reason(err), `Start it: "tidemark coordinator --name NAME".`)
			}
		}
	}
}
