package link

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/lab/nap"
)

const (
	// mostDatagrams can be on their way at once. Any more are lost.
	mostDatagrams = 4096
	maxDatagram   = 2048
	// forgetSenderAfter is how long a sender keeps its socket to the target, if no answer comes.
	forgetSenderAfter = time.Minute
)

type datagram struct {
	data []byte
	due  time.Time
	by   *net.UDPConn
	to   netip.AddrPort
}

// RelayDatagrams passes what comes to a socket on to a target, and the answers back, each late by a delay. It returns when ctx ends.
func RelayDatagrams(ctx context.Context, socket *net.UDPConn, target netip.AddrPort, delay time.Duration) {
	defer context.AfterFunc(ctx, func() { socket.Close() })()
	// All have one delay, so they are due in the order in which they came.
	crossing := make(chan datagram, mostDatagrams)
	post := func(data []byte, by *net.UDPConn, to netip.AddrPort) {
		select {
		case crossing <- datagram{bytes.Clone(data), time.Now().Add(delay), by, to}:
		default:
		}
	}
	var all sync.WaitGroup
	defer all.Wait()
	all.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case d := <-crossing:
				nap.Until(d.due)
				_, _ = d.by.WriteToUDPAddrPort(d.data, d.to) // a failure is a loss
			}
		}
	})
	// Each sender has a socket of its own here, which tells whose an answer is.
	var standIns sync.Map
	passAnswers := func(standIn *net.UDPConn, sender netip.AddrPort) {
		defer context.AfterFunc(ctx, func() { standIn.Close() })()
		defer standIn.Close()
		defer standIns.Delete(sender)
		for buffer := make([]byte, maxDatagram); standIn.SetReadDeadline(time.Now().Add(forgetSenderAfter)) == nil; {
			size, err := standIn.Read(buffer)
			if err != nil {
				return
			}
			post(buffer[:size], socket, sender)
		}
	}
	for buffer := make([]byte, maxDatagram); ; {
		size, sender, err := socket.ReadFromUDPAddrPort(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if err != nil {
			continue
		}
		standIn, known := standIns.Load(sender)
		if !known {
			fresh, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(netip.AddrPortFrom(target.Addr(), 0)))
			if err != nil {
				continue
			}
			standIn = fresh
			standIns.Store(sender, fresh)
			all.Go(func() { passAnswers(fresh, sender) })
		}
		post(buffer[:size], standIn.(*net.UDPConn), target)
	}
}
