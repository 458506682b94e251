package bench

import (
	"context"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/prometheus/procfs"

	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/topology"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// CPU is seconds of processor time, by what spent it.
type CPU struct {
	Agents   float64 `json:"agents"`   // on both sides
	Decoding float64 `json:"decoding"` // the primary's WAL senders
	Apply    float64 `json:"apply"`    // the standby's PostgreSQL, with its checkpoints and vacuum
	Control  float64 `json:"control"`  // coordinators and etcd
	Primary  float64 `json:"primary"`  // the rest of the primary's PostgreSQL
	Load     float64 `json:"load"`     // the generator
	Shipping float64 `json:"shipping"` // the part of Agents that is on the primary's side
}

// usage is a reading of the lab's counters.
type usage struct {
	cpu                           CPU
	linkBytes, retainedWAL, spool int64
}

// Usage is what a run consumed.
type Usage struct {
	CPUPerMillion CPU     `json:"cpu_s_per_million"`
	LinkBytes     float64 `json:"link_bytes_per_txn"`
	// At the start and at the end, over all nodes.
	RetainedWALMiB [2]float64 `json:"retained_wal_mib"`
	SpoolMiB       [2]float64 `json:"spool_mib"`
}

func (u usage) since(before usage, transactions int64) Usage {
	n := float64(max(1, transactions))
	tenth := func(x float64) float64 { return math.Round(x*10) / 10 }
	perMillion := func(after, before float64) float64 { return tenth(max(0, after-before) * 1e6 / n) }
	mib := func(bytes int64) float64 { return tenth(float64(bytes) / (1 << 20)) }
	a, b := u.cpu, before.cpu
	return Usage{
		CPUPerMillion: CPU{
			perMillion(a.Agents, b.Agents), perMillion(a.Decoding, b.Decoding), perMillion(a.Apply, b.Apply),
			perMillion(a.Control, b.Control), perMillion(a.Primary, b.Primary), perMillion(a.Load, b.Load),
			perMillion(a.Shipping, b.Shipping),
		},
		LinkBytes:      tenth(float64(u.linkBytes-before.linkBytes) / n),
		RetainedWALMiB: [2]float64{mib(before.retainedWAL), mib(u.retainedWAL)},
		SpoolMiB:       [2]float64{mib(before.spool), mib(u.spool)},
	}
}

func readUsage(ctx context.Context, lab *rig.Lab) (usage, error) {
	var u usage
	var mu sync.Mutex
	senders := map[int]bool{}
	err := onEach(ctx, lab.Leaders(topology.East), func(ctx context.Context, _ int, server rig.Server) error {
		pids, err := trial.Ask[[]int](ctx, server.AdminConninfo, "SELECT array(SELECT pid FROM pg_stat_replication)")
		if err != nil {
			return err
		}
		retained, err := trial.Ask[int64](ctx, server.AdminConninfo,
			"SELECT coalesce(max(pg_current_wal_lsn() - restart_lsn), 0)::bigint FROM pg_replication_slots")
		mu.Lock()
		defer mu.Unlock()
		u.retainedWAL += retained
		for _, pid := range pids {
			senders[pid] = true
		}
		return err
	})
	if err != nil || lab.Topology.Listen != topology.Loopback { // the rest is read from this machine's kernel
		return u, err
	}
	if u.cpu, err = readCPU(lab, senders); err != nil {
		return u, err
	}
	// All that the link's process writes is traffic between sites, in both directions, etcd's included.
	link, err := procfs.NewProc(lab.LinkPid())
	if err != nil {
		return u, err
	}
	io, err := link.IO()
	u.linkBytes, u.spool = int64(io.WChar), spoolBytes(filepath.Join(lab.Dir, "state"))
	return u, err
}

func readCPU(lab *rig.Lab, senders map[int]bool) (CPU, error) {
	var cpu CPU
	accounts := map[int]*float64{}
	for _, p := range lab.Processes() {
		switch {
		case p.Pid == 0:
		case p.Kind == topology.Agent && p.Site == topology.East:
			accounts[p.Pid] = &cpu.Shipping
		case p.Kind == topology.Agent:
			accounts[p.Pid] = &cpu.Agents
		case p.Kind != topology.Server:
			accounts[p.Pid] = &cpu.Control
		case p.Site == topology.East:
			accounts[p.Pid] = &cpu.Primary
		default:
			accounts[p.Pid] = &cpu.Apply
		}
	}
	all, err := procfs.AllProcs()
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil {
			continue // it has just ended, and now counts with its parent
		}
		const ticksPerSecond = 100
		seconds := stat.CPUTime() + float64(stat.CUTime+stat.CSTime)/ticksPerSecond
		switch {
		case senders[p.PID]:
			cpu.Decoding += seconds
		case accounts[p.PID] != nil:
			*accounts[p.PID] += seconds
		case accounts[stat.PPID] != nil:
			*accounts[stat.PPID] += seconds
		case p.PID == os.Getpid():
			cpu.Load = stat.CPUTime()
		}
	}
	cpu.Agents += cpu.Shipping
	return cpu, err
}

// spoolBytes adds up the files below any folder called "spool". They come and go as it walks.
func spoolBytes(stateDir string) (total int64) {
	_ = filepath.WalkDir(stateDir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() && strings.Contains(path[len(stateDir):], "spool") {
			if info, err := entry.Info(); err == nil {
				total += info.Size()
			}
		}
		return nil
	})
	return total
}
