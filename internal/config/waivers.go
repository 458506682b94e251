package config

import "slices"

// Waiver names a safeguard that "tidemark init" demands, and that a deployment does without. None gains any speed. They are for
// a trial, or for a site that has the same protection by other means. See journal/a-fence-that-is-closed-by-default.md.
type Waiver string

// The waivers.
const (
	NarrowRoles     Waiver = "narrow_roles"     // other machines log in as the superuser
	NoArchive       Waiver = "archive"          // no restore, and no refill of a lost disk
	WALBound        Waiver = "wal_bound"        // a stuck standby can fill the primary's disk
	OutsideSettings Waiver = "outside_settings" // a tool writes the data directory's settings before every start
	VerifiedServers Waiver = "verified_servers" // whoever answers at a server's address gets the logins and the rows
	GuardedEtcd     Waiver = "guarded_etcd"     // any agent's key can write the role record
	PageChecksums   Waiver = "page_checksums"   // a byte that changes on disk is read as data until a scan finds it
)

// Waives reports whether the deployment does without a safeguard.
func (c *Config) Waives(w Waiver) bool { return slices.Contains(c.Waive, w) }

func (c *Config) checkWaivers(k *checker) {
	known := []Waiver{NarrowRoles, NoArchive, WALBound, OutsideSettings, VerifiedServers, GuardedEtcd, PageChecksums}
	for _, w := range c.Waive {
		k.require(slices.Contains(known, w), "waive lists %q, which is none of %q", w, known)
	}
}
