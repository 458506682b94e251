package process

import (
	"fmt"
	"runtime"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/tidemark-db/tidemark/lab/nap"
)

// flushCall and flushVerdict are the kernel's seccomp_notif and seccomp_notif_resp.
type flushCall struct {
	id uint64
	_  [72]byte
}

type flushVerdict struct {
	id    uint64
	_     [12]byte
	flags uint32
}

// mostFlushes is more than a lab has processes and threads that flush at once.
const mostFlushes = 1 << 14

// SlowFlushes holds each fsync and fdatasync of this process and of its later descendants for a time, and then lets the kernel make it.
// Flushes do not wait for each other.
//
// The kernel reports the calls to us (see seccomp_unotify(2)), so PostgreSQL and Go programs are treated alike, and run unchanged. That
// needs no privilege. It cannot be undone, and a descendant that outlives this process can no longer flush.
func SlowFlushes(least time.Duration) error {
	listener, err := reportFlushes()
	if err != nil {
		return fmt.Errorf("cannot slow flushes down, which needs seccomp's notifications of Linux 5.19: %w", err)
	}
	control := func(request uintptr, argument unsafe.Pointer) bool {
		for {
			if _, _, failure := unix.Syscall(unix.SYS_IOCTL, listener, request, uintptr(argument)); failure != unix.EINTR {
				return failure == 0
			}
		}
	}
	type heldCall struct {
		id  uint64
		due time.Time
	}
	held := make(chan heldCall, mostFlushes)
	go func() {
		for {
			// It fails for a caller that was interrupted or killed meanwhile.
			if call := new(flushCall); control(unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(call)) {
				held <- heldCall{call.id, time.Now().Add(least)}
			}
		}
	}()
	go func() {
		for call := range held {
			nap.Until(call.due)
			control(unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&flushVerdict{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}))
		}
	}()
	return nil
}

func reportFlushes() (listener uintptr, err error) {
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the system call
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FSYNC, Jt: 2},
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	// The filter is for all threads. A signal does not end a held call, just as it does not end a wait for a disk.
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_TSYNC | unix.SECCOMP_FILTER_FLAG_TSYNC_ESRCH |
		unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return 0, err
	}
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, failure := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(program)))
	if failure != 0 {
		return 0, failure
	}
	return listener, nil
}
