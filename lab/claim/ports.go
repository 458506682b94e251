package process

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
)

const (
	lowestPort = 10240
	blockSize  = 64
)

// Ports is a range of ports that no other lab will take while its claims are open, in this or any other process.
type Ports struct {
	First  int
	Claims []*os.File
}

// ReservePorts finds count free ports in a row that end below limit, and below the ephemeral range: a port in that
// range could be given to some outgoing connection while its owner is down.
//
// A block of ports is claimed by binding an abstract socket that is named after it. That is atomic, needs no shared
// folder, and ends with the last process that holds it.
func ReservePorts(count, limit int) (*Ports, error) {
	ephemeral := 32768
	if text, err := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range"); err == nil {
		// Where nearly all ports are ephemeral there is no safe range, and the usual one is as good as any.
		var low int
		if _, err := fmt.Sscan(string(text), &low); err == nil && low >= lowestPort+count+blockSize {
			ephemeral = low
		}
	}
	blocks := (count + blockSize - 1) / blockSize
	choices := (min(limit, ephemeral)-lowestPort)/blockSize - blocks + 1
	for _, choice := range rand.Perm(max(choices, 0)) {
		ports := &Ports{First: lowestPort + choice*blockSize}
		if ports.claim(blocks) && ports.free(count) {
			return ports, nil
		}
		ports.Close()
	}
	return nil, fmt.Errorf("could not find %d free ports in a row between %d and %d", count, lowestPort, min(limit, ephemeral))
}

func (p *Ports) claim(blocks int) bool {
	for block := range blocks {
		claim, err := Claim(fmt.Sprintf("ports-%d", p.First+block*blockSize))
		if err != nil {
			return false
		}
		p.Claims = append(p.Claims, claim)
	}
	return true
}

func (p *Ports) free(count int) bool {
	for port := p.First; port < p.First+count; port++ {
		// Dialling finds a listener without becoming one. A probe that listened could be inherited by a child that
		// another goroutine is forking, and so keep the port busy for a moment.
		if conn, err := net.Dial("tcp", fmt.Sprintf("127.0.0.1:%d", port)); err == nil {
			conn.Close()
			return false
		}
	}
	return true
}

// Close gives up this process's hold on the ports.
func (p *Ports) Close() {
	for _, claim := range p.Claims {
		claim.Close()
	}
}

// Claim takes a machine-wide lock of this name, or fails at once. It is held until every copy of the file is closed.
func Claim(name string) (*os.File, error) {
	conn, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Net: "unixgram", Name: "@tidemark-lab-" + name})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.File()
}
