package link

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"net"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// Socket is the far end of a connection within this machine. Finding the process that holds it tells where the
// connection comes from without reading it, so this works under TLS too.
type Socket struct {
	inode uint32
}

// FarEnd asks the kernel for the socket at the other end of an IPv4 connection. See sock_diag(7).
func FarEnd(conn *net.TCPConn) (Socket, error) {
	const (
		requestSize = unix.NLMSG_HDRLEN + 56 // struct inet_diag_req_v2
		inodeOffset = unix.NLMSG_HDRLEN + 68 // in struct inet_diag_msg
	)
	far, near := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	request := make([]byte, requestSize)
	binary.NativeEndian.PutUint32(request, requestSize)
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	body := request[unix.NLMSG_HDRLEN:]
	body[0], body[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.NativeEndian.PutUint32(body[4:], ^uint32(0)) // in any state
	binary.BigEndian.PutUint16(body[8:], uint16(far.Port))
	binary.BigEndian.PutUint16(body[10:], uint16(near.Port))
	copy(body[12:], far.IP.To4())
	copy(body[28:], near.IP.To4())
	binary.NativeEndian.PutUint64(body[48:], ^uint64(0)) // no cookie

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return farEndFromProc(far, near)
	}
	defer unix.Close(fd)
	answer := make([]byte, 1024)
	n := 0
	if _, err = unix.Write(fd, request); err == nil {
		n, err = unix.Read(fd, answer)
	}
	if err != nil || n < inodeOffset+4 || binary.NativeEndian.Uint16(answer[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return farEndFromProc(far, near)
	}
	return Socket{inode: binary.NativeEndian.Uint32(answer[inodeOffset:])}, nil
}

// farEndFromProc is for kernels without sock_diag. It is slower, because it lists every connection of the machine.
func farEndFromProc(far, near *net.TCPAddr) (Socket, error) {
	table, err := os.ReadFile("/proc/net/tcp")
	if err != nil {
		return Socket{}, err
	}
	hex := func(a *net.TCPAddr) string {
		return fmt.Sprintf("%08X:%04X", binary.NativeEndian.Uint32(a.IP.To4()), a.Port)
	}
	if _, rest, found := bytes.Cut(table, []byte(hex(far)+" "+hex(near))); found {
		var s Socket
		var skip string
		_, err := fmt.Fscan(bytes.NewReader(rest), &skip, &skip, &skip, &skip, &skip, &skip, &s.inode)
		return s, err
	}
	return Socket{}, fmt.Errorf("could not find the socket at %v", far)
}

// Search finds the holders of sockets among one set of processes. It is safe for concurrent use.
//
// That takes a look at each descriptor of each process. If every connection did so by itself, callers in a large lab would give up and call
// again faster than they were found, and the link would carry nothing. So all that come during one pass share the next.
type Search struct {
	turn chan struct{} // holds a token during a pass

	mu      sync.Mutex
	waiting []question
}

type question struct {
	link   string     // as /proc shows the socket
	answer chan Place // is closed if nobody holds it
}

// NewSearch gives a Search that has no questions yet.
func NewSearch() *Search { return &Search{turn: make(chan struct{}, 1)} }

// Holder gives the place of the process that has a socket open. Every call must name the same places and pids, and does best to name the likeliest first.
func (s *Search) Holder(socket Socket, pids iter.Seq2[Place, int]) (Place, bool) {
	q := question{fmt.Sprintf("socket:[%d]", socket.inode), make(chan Place, 1)}
	s.mu.Lock()
	s.waiting = append(s.waiting, q)
	s.mu.Unlock()
	select {
	case place, found := <-q.answer:
		return place, found
	case s.turn <- struct{}{}:
	}
	defer func() { <-s.turn }()
	s.pass(pids) // an earlier one may have just answered, and then this is for others
	place, found := <-q.answer
	return place, found
}

// pass answers all the questions so far.
func (s *Search) pass(pids iter.Seq2[Place, int]) {
	s.mu.Lock()
	open := s.waiting
	s.waiting = nil
	s.mu.Unlock()
	if len(open) == 0 {
		return
	}
	for place, pid := range pids {
		dir := fmt.Sprintf("/proc/%d/fd/", pid)
		entries, _ := os.ReadDir(dir)
		for _, entry := range entries {
			target, _ := os.Readlink(dir + entry.Name())
			open = slices.DeleteFunc(open, func(q question) bool {
				if q.link == target {
					q.answer <- place
				}
				return q.link == target
			})
			if len(open) == 0 {
				return
			}
		}
	}
	for _, q := range open {
		close(q.answer)
	}
}
