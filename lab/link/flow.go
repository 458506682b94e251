package link

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/tidemark-db/tidemark/lab/nap"
)

const (
	// window bounds the bytes that one flow holds. When it is full the sender blocks. At 40 ms one way it allows 400 MB/s.
	window = 16 << 20
	// packetOverhead is charged against the window for each packet, so that tiny ones are bounded too.
	packetOverhead = 96
	maxPacket      = 128 << 10
	minPacket      = 1 << 10
	// maxQueueing is how far ahead a flow may book a capped path, and roughly how long one packet may occupy it. A bulk
	// flow thus delays a heartbeat only a little, as under fair queueing.
	maxQueueing = 5 * time.Millisecond
	// garbleOneIn leaves enough packets whole for a connection to be made and used.
	garbleOneIn = 20
	// shortDelay is one that Go's timers would stretch by half or more.
	shortDelay = 2 * time.Millisecond
)

// packet is the result of one read: bytes, or else the end of the stream.
type packet struct {
	data      []byte
	end       error
	sent, due time.Time
}

func (p packet) cost() int64 { return int64(len(p.data) + packetOverhead) }

// flow is one direction of one connection.
type flow struct {
	link     *Link
	from, to Place
	room     *semaphore.Weighted
	arrivals chan struct{}
	// reopened is when the last partition that held this flow ended. Packets from before are sent again from then.
	reopened time.Time

	mu    sync.Mutex
	queue []packet
}

func newFlow(link *Link, from, to Place) *flow {
	return &flow{link: link, from: from, to: to, room: semaphore.NewWeighted(window), arrivals: make(chan struct{}, 1)}
}

// run returns when the end of the stream has been delivered. It calls abort once a reset has crossed.
func (f *flow) run(ctx context.Context, source, sink *net.TCPConn, abort func()) {
	var reader sync.WaitGroup
	defer reader.Wait()
	reader.Go(func() { f.read(ctx, source) })
	broken := false
	for {
		batch := f.takeDue(ctx)
		if batch == nil {
			return
		}
		var buffers net.Buffers
		var cost int64
		for _, p := range batch {
			buffers, cost = append(buffers, p.data), cost+p.cost()
		}
		_, err := buffers.WriteTo(sink)
		f.room.Release(cost)
		switch end := batch[len(batch)-1].end; {
		case end == io.EOF:
			_ = sink.CloseWrite()
			return
		case end != nil:
			_ = sink.SetLinger(0)
			abort()
			return
		case err != nil && !broken:
			// The receiver is gone. The news has to travel back, behind whatever the receiver had sent.
			broken = true
			go f.resetSender(ctx, source, abort)
		}
	}
}

func (f *flow) resetSender(ctx context.Context, source *net.TCPConn, abort func()) {
	// The opposite flow has usually told the sender already. This is for a sender that only writes.
	const grace = time.Second
	for {
		now := f.link.current.Load()
		if !sleep(ctx, now.path(f.to, f.from).Delay+grace) {
			return
		}
		if now == f.link.current.Load() && !now.severs(f.to, f.from) {
			_ = source.SetLinger(0)
			abort()
			return
		}
	}
}

func (f *flow) read(ctx context.Context, source *net.TCPConn) {
	buffer := make([]byte, maxPacket)
	for {
		size := maxPacket
		if rate := f.link.current.Load().path(f.from, f.to).Bandwidth; rate > 0 {
			size = int(min(max(rate/int64(time.Second/maxQueueing), minPacket), maxPacket))
		}
		n, err := source.Read(buffer[:size])
		p := packet{data: bytes.Clone(buffer[:n]), end: err}
		if f.room.Acquire(ctx, p.cost()) != nil {
			return
		}
		now := f.link.current.Load()
		if n > 0 && now.garbles(f.from, f.to) && rand.N(garbleOneIn) == 0 {
			p.data[rand.N(n)] ^= 1 << rand.N(8)
		}
		p.sent = time.Now()
		left := p.sent
		p.due = p.sent
		if !now.severs(f.from, f.to) { // held bytes take no bandwidth from others
			left, p.due = now.transmit(now.path(f.from, f.to), p.sent, n)
		} else {
			p.sent = time.Time{}
		}
		f.mu.Lock()
		f.queue = append(f.queue, p)
		f.mu.Unlock()
		select {
		case f.arrivals <- struct{}{}:
		default:
		}
		if err != nil || !sleep(ctx, time.Until(left)-maxQueueing) {
			return
		}
	}
}

// takeDue waits until some packets have crossed, and takes them. It gives nil when ctx ends.
func (f *flow) takeDue(ctx context.Context) []packet {
	for ctx.Err() == nil {
		now := f.link.current.Load()
		if now.severs(f.from, f.to) {
			select {
			case <-now.over:
			case <-ctx.Done():
			}
			f.reopened = time.Now()
			continue
		}
		batch, next := f.split(now)
		switch {
		case len(batch) > 0:
			return batch
		case next.IsZero():
			select {
			case <-f.arrivals:
			case <-now.over:
			case <-ctx.Done():
			}
		case now.path(f.from, f.to).Delay < shortDelay && time.Until(next) < shortDelay:
			nap.Until(next)
		default:
			select {
			case <-time.After(time.Until(next)):
			case <-now.over:
			case <-ctx.Done():
			}
		}
	}
	return nil
}

// split takes the packets that are due, and says when the next one is, if there is one.
func (f *flow) split(now *era) (due []packet, next time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	n := 0
	for clock := time.Now(); n < len(f.queue); n++ {
		p := &f.queue[n]
		if p.sent.IsZero() || p.sent.Before(f.reopened) {
			p.sent = f.reopened
			if p.due.After(p.sent) { // the partition was over before this flow had to wait for it
				p.sent = clock
			}
			_, p.due = now.transmit(now.path(f.from, f.to), p.sent, len(p.data))
		}
		if p.due.After(clock) {
			next = p.due
			break
		}
	}
	due = append(due, f.queue[:n]...)
	clear(f.queue[:n])
	f.queue = f.queue[n:]
	return due, next
}
