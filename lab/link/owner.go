package link

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"net"
	"os"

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

// HeldBy reports whether a process has the socket open.
func (s Socket) HeldBy(pid int) bool {
	dir, want := fmt.Sprintf("/proc/%d/fd/", pid), fmt.Sprintf("socket:[%d]", s.inode)
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if target, _ := os.Readlink(dir + entry.Name()); target == want {
			return true
		}
	}
	return false
}
