package claim

import (
	"fmt"
	"net"
	"sync"
	"testing"
)

func TestReservedPortsAreFreeAndNobodyElses(t *testing.T) {
	t.Parallel()
	const count = 100
	var owners sync.Map
	var all sync.WaitGroup
	for range 20 {
		all.Go(func() {
			ports, err := ReservePorts(count, 1<<16)
			if err != nil {
				t.Error(err)
				return
			}
			t.Cleanup(ports.Close)
			for port := ports.First; port < ports.First+count; port++ {
				if _, taken := owners.LoadOrStore(port, true); taken {
					t.Errorf("port %d was given twice", port)
				}
			}
			squatter, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", ports.First+count-1))
			if err != nil {
				t.Error(err)
				return
			}
			defer squatter.Close()
			if ports.free(count) {
				t.Error("a port with a listener counts as free")
			}
		})
	}
	all.Wait()
}

func TestASinglePortIsNobodyElsesAndNotEphemeral(t *testing.T) {
	t.Parallel()
	first, last := ephemeralRange()
	owned := map[int]bool{}
	for range 200 {
		port, err := ReservePort()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(port.Close)
		if owned[port.First] {
			t.Errorf("port %d was given twice", port.First)
		}
		owned[port.First] = true
		if first >= usualFirstEphemeral && first <= port.First && port.First <= last {
			t.Errorf("an outgoing connection could be given port %d", port.First)
		}
	}
}
