package bench

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/lab/oracle"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// FitsInMemory: a run of the size "large" had too little data for its memory.
const FitsInMemory oracle.Rule = "fits-in-memory"

const (
	// LargeSize is one node pair whose data is dataPerMemory times the memory that the whole lab may use.
	LargeSize     = "large"
	dataPerMemory = 4
	// accountBytes is a little less than an account takes on disk, with its index.
	accountBytes = 160
	// walBytes is the room that the two servers' logs need.
	walBytes = 8 << 30
	mib      = 1 << 20
)

// Storage is what the size "large" adds to a report.
type Storage struct {
	MemoryMiB   int64   `json:"memory_mib"` // for both servers, and all else in the lab
	DataMiB     int64   `json:"data_mib"`   // on each server, with indexes
	CopySeconds float64 `json:"copy_s"`     // from "tidemark init" to the first sync point
	CopyRate    float64 `json:"copy_mib_per_s"`
	DiskRead    float64 `json:"disk_read_mib_per_s"` // by the whole machine, during the load
}

func (s Storage) String() string {
	return fmt.Sprintf("%d MiB on each server, in %d MiB of memory for both; copied in %.0f s, %.0f MiB/s; %.1f MiB/s read from disk under load",
		s.DataMiB, s.MemoryMiB, s.CopySeconds, s.CopyRate, s.DiskRead)
}

// Large measures the first copy and then the age, on one pair whose data does not fit in memory. If memory is not 0, it
// holds all the machine's available memory but that many bytes, so it needs a machine to itself.
func Large(ctx context.Context, o Options, memory int64) (report Report, err error) {
	available, err := availableMemory()
	if err != nil {
		return report, err
	}
	memory = min(cmp.Or(memory, available), available)
	o.Nodes, o.Accounts = 1, cmp.Or(o.Accounts, int(dataPerMemory*memory/2/shardsPerNode/accountBytes))
	if err := needDisk(o.Dir, 2*int64(o.Accounts)*shardsPerNode*accountBytes+walBytes); err != nil {
		return report, err
	}
	// Each server's share is half, and shared buffers take the usual quarter of that.
	o.Settings = append([]string{
		fmt.Sprintf("shared_buffers = %dMB", memory/8/mib), fmt.Sprintf("effective_cache_size = %dMB", memory/4/mib),
	}, o.Settings...)
	release, err := holdMemory(available - memory)
	if err != nil {
		return report, err
	}
	defer release()

	r, err := start(ctx, o)
	if err != nil {
		return report, err
	}
	defer func() { err = cmp.Or(err, r.close()) }()
	data, err := trial.Ask[int64](ctx, r.Lab.Servers()[0].AdminConninfo, "SELECT pg_database_size(current_database())")
	if err != nil {
		return report, err
	}
	began, readBefore := time.Now(), diskBytesRead()
	w, err := r.offer(ctx, o.Rate, Workers(o.Rate, o.Nodes))
	if err != nil {
		return report, err
	}
	perSecond := func(bytes int64, d time.Duration) float64 { return math.Round(float64(bytes)/mib/d.Seconds()*10) / 10 }
	storage := &Storage{
		MemoryMiB: memory / mib, DataMiB: data / mib, CopySeconds: r.firstCopy.Round(100 * time.Millisecond).Seconds(),
		CopyRate: perSecond(data, r.firstCopy), DiskRead: perSecond(diskBytesRead()-readBefore, time.Since(began)),
	}
	r.logf("%v", storage)
	release() // the oracle needs it
	report, err = r.score(ctx, w, func(v *oracle.Verdict) {
		if 2*data < dataPerMemory*memory {
			v.Add(FitsInMemory, "the pair's data is only %.2f times its memory", 2*float64(data)/float64(memory))
		}
	})
	report.Storage = storage
	return report, err
}

func availableMemory() (int64, error) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	info, err := proc.Meminfo()
	if err != nil || info.MemAvailableBytes == nil {
		return 0, fmt.Errorf("cannot tell how much memory is available: %w", cmp.Or(err, os.ErrNotExist))
	}
	return int64(*info.MemAvailableBytes), nil
}

// holdMemory takes pages away from the page cache and from everyone else. Unlike a control group, it needs no privilege.
// They are locked if that is allowed; if not, only a machine with swap can take them back.
func holdMemory(bytes int64) (release func(), err error) {
	if bytes <= 0 {
		return func() {}, nil
	}
	pages, err := unix.Mmap(-1, 0, int(bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return nil, fmt.Errorf("could not hold %d MiB of memory: %w", bytes/mib, err)
	}
	_ = unix.Madvise(pages, unix.MADV_HUGEPAGE) // only quicker
	if unix.Mlock(pages) != nil {
		for i := 0; i < len(pages); i += os.Getpagesize() {
			pages[i] = 1
		}
	}
	return sync.OnceFunc(func() { _ = unix.Munmap(pages) }), nil
}

func needDisk(dir string, bytes int64) error {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return err
	}
	if free := int64(fs.Bavail) * fs.Bsize; free < bytes {
		return problem.New(problem.BadConfig, "cannot fit %d GiB of data and logs in %s, which has %d GiB free", bytes>>30, dir, free>>30).
			WithHint("Give a smaller --memory, or another --dir.")
	}
	return nil
}

// diskBytesRead counts from the machine's start. It is 0 if the kernel does not say.
func diskBytesRead() int64 {
	text, _ := os.ReadFile("/proc/vmstat")
	_, count, _ := strings.Cut(string(text), "pgpgin ")
	var kib int64
	_, _ = fmt.Sscan(count, &kib)
	return kib << 10
}
