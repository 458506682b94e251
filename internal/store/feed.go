package store

import (
	"context"
	"sync"
	"time"
)

// feedLingers is how long a key is still watched after its last reader has gone. Readers end and start again with each
// duty and each session, on every node at once. Six requests to etcd each time made a storm of every handoff.
const feedLingers = 15 * time.Second

// feeds shares one watch of each key among the readers in a process.
type feeds struct {
	// source calls offer with the key's values, in any order and from any goroutine, until ctx ends. It does not block.
	source func(ctx context.Context, key string, offer offerFunc)
	life   context.Context

	mu    sync.Mutex
	byKey map[string]*feed
}

// offerFunc takes a key as it was at a revision of the store. An absent key has revision 0.
type offerFunc func(storeRevision, keyRevision int64, text []byte)

type feed struct {
	stop    context.CancelFunc
	readers map[*reader]struct{}
	left    time.Time // when a reader last did

	asOf     int64
	revision int64 // -1 until a member has answered
	text     []byte
}

// reader must not block.
type reader func(revision int64, text []byte)

// follow tells r the newest value that is known and each later one, until ctx ends.
func (fs *feeds) follow(ctx context.Context, key string, r reader) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.byKey[key]
	if f == nil {
		f = fs.start(key)
	} else if f.revision >= 0 {
		r(f.revision, f.text)
	}
	f.readers[&r] = struct{}{}
	context.AfterFunc(ctx, func() {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		delete(f.readers, &r)
		f.left = time.Now()
		time.AfterFunc(feedLingers, func() { fs.stopIfIdle(key, f) })
	})
}

func (fs *feeds) start(key string) *feed {
	f := &feed{readers: map[*reader]struct{}{}}
	fs.byKey[key] = f
	fs.listen(key, f)
	return f
}

// restart makes every feed forget its revisions, which mean nothing in a rebuilt etcd.
func (fs *feeds) restart() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for key, f := range fs.byKey {
		f.stop()
		fs.listen(key, f)
	}
}

func (fs *feeds) listen(key string, f *feed) {
	ctx, stop := context.WithCancel(fs.life)
	f.stop, f.asOf, f.revision = stop, 0, -1
	fs.source(ctx, key, func(storeRevision, keyRevision int64, text []byte) {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		if storeRevision < f.asOf || ctx.Err() != nil {
			return
		}
		if f.asOf = storeRevision; keyRevision != f.revision {
			f.revision, f.text = keyRevision, text
			for r := range f.readers {
				(*r)(keyRevision, text)
			}
		}
	})
}

func (fs *feeds) stopIfIdle(key string, f *feed) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.byKey[key] == f && len(f.readers) == 0 && time.Since(f.left) >= feedLingers {
		f.stop()
		delete(fs.byKey, key)
	}
}
