// Package claim keeps labs and tests that share a machine from taking the same thing, above all the same port.
package claim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"os"
)

const (
	lowestPort = 10240
	blockSize  = 64

	usualFirstEphemeral = 32768
	usualLastEphemeral  = 60999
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
	ephemeral, _ := ephemeralRange()
	if ephemeral < lowestPort+count+blockSize {
		// Where nearly all ports are ephemeral there is no safe range, and the usual one is as good as any.
		ephemeral = usualFirstEphemeral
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

// ReservePort is ReservePorts for one port. Tests want hundreds of these at once, so it looks above the ephemeral range
// first, where it need not take a whole block.
func ReservePort() (*Ports, error) {
	_, last := ephemeralRange()
	last = max(last, usualLastEphemeral)
	for _, choice := range rand.Perm(math.MaxUint16 - last) {
		port := &Ports{First: last + 1 + choice}
		claim, err := Name(fmt.Sprintf("port-%d", port.First))
		if err != nil {
			continue
		}
		if port.Claims = append(port.Claims, claim); port.free(1) {
			return port, nil
		}
		port.Close()
	}
	return ReservePorts(1, math.MaxUint16)
}

// ephemeralRange gives the ports that the kernel hands to outgoing connections.
func ephemeralRange() (first, last int) {
	text, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(text), &first, &last); err != nil {
		return usualFirstEphemeral, usualLastEphemeral
	}
	return first, last
}

func (p *Ports) claim(blocks int) bool {
	for block := range blocks {
		claim, err := Name(fmt.Sprintf("ports-%d", p.First+block*blockSize))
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

// Name takes a machine-wide lock of this name, or fails at once. It is held until every copy of the file is closed.
func Name(name string) (*os.File, error) {
	conn, err := net.ListenUnixgram("unixgram", &net.UnixAddr{Net: "unixgram", Name: "@tidemark-lab-" + name})
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.File()
}
