package fleet

// Loss says where the report of a failover's lost writes is to be found. It is zero if there has been no failover.
//
// The nodes that hold the report may be retired or lose their disks, and a rebuild of etcd loses the records of handoffs. The role record
// outlives all that, since every server keeps a copy. So with this in it, a report that has gone is never taken for one with no losses.
type Loss struct {
	// Loser is the cluster that was deposed.
	Loser ClusterName `json:"loser"`
	// The report was made in the reigns from Since to Through. They are several if the failover was a way out of an earlier one.
	Since   Epoch `json:"since"`
	Through Epoch `json:"through"`
	// Dropped are the nodes that the failover retired. Their servers hold their part of the report.
	Dropped []NodeName `json:"dropped,omitempty"`
}

// LastLoss is that of the last failover, however many switchovers have come since.
func (r Role) LastLoss() Loss {
	if !r.Diverged {
		return r.EarlierLoss
	}
	return Loss{Loser: r.Standby, Since: r.FirstWithoutPoint(), Through: r.Reign, Dropped: r.Dropped}
}
