package doctor

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/tidemark-db/tidemark/internal/operate/probe"
	"github.com/tidemark-db/tidemark/internal/wire"
)

func size(bytes uint64) string { return humanize.IBytes(bytes) }

// agent is what the server's agent said, or nil.
func (c serverCheck) agent(all *facts) *wire.ProcessStatus {
	if all.fleet == nil {
		return nil
	}
	return all.fleet.Agents[c.server.Name].Status
}

// dataDisk asks the agent, because SQL cannot tell free space. A server on this machine needs no agent for it.
func (c serverCheck) dataDisk(all *facts) (disk *wire.Disk, known bool) {
	if disk = c.agent(all).GetDataDisk(); disk == nil && c.Local {
		disk = probe.MeasureDisk(c.Settings["data_directory"])
	}
	return disk, disk != nil
}

func (c serverCheck) checkDisks(all *facts) {
	disk, known := c.dataDisk(all)
	if !known {
		c.warn(Disks, "free space is unknown", "Start the server's agent, which measures it, and run this again.")
		return
	}
	if disk.GetFreeBytes() < disk.GetTotalBytes()/10 {
		c.warn(Disks, "less than a tenth of the data disk is free", "Add room. A full disk stops PostgreSQL.")
	}
	if keep := uint64(max(0, c.number("max_slot_wal_keep_size"))) << 20; keep > disk.GetFreeBytes() {
		c.warn(Disks, fmt.Sprintf("max_slot_wal_keep_size is %s, which is more than the data disk has free", size(keep)),
			"Lower it, or add room, unless the WAL has a disk of its own.")
	}
	if state := c.agent(all).GetStateDisk(); state != nil && state.GetFreeBytes() < uint64(c.cfg.Agent.SpoolMiB)<<20 {
		c.warn(Disks, "state_dir has less room than the spool may take", "Lower agent.spool_mib, or add room.")
	}
}
