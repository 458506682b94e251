package store

import (
	"bytes"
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
	// mayGoBack says which keys follow etcd when it is restored from a snapshot. Each other key stays as it was last seen, until
	// etcd reaches that key's revision again, so that nobody acts on a record that is known to have been replaced.
	mayGoBack func(key string) bool

	mu    sync.Mutex
	byKey map[string]*feed
}

// offerFunc takes a key as it was at a revision of the store. An absent key has revision 0. asked is when the request was
// sent if the value is the answer to a linearizable read, and zero if it is an event of a watch.
type offerFunc func(storeRevision, keyRevision int64, text []byte, asked time.Time)

type feed struct {
	stop    context.CancelFunc
	readers map[*reader]struct{}
	left    time.Time // when a reader last did

	asOf     int64     // the store's revision; what is offered at a lower one is not passed on
	heardAt  time.Time // when asOf last rose
	revision int64     // -1 until a member has answered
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
	f := &feed{readers: map[*reader]struct{}{}, revision: -1}
	fs.byKey[key] = f
	fs.listen(key, f, 0)
	return f
}

// restart makes every feed forget its revisions, which mean nothing in a rebuilt etcd.
func (fs *feeds) restart() {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for key, f := range fs.byKey {
		f.stop()
		f.revision = -1
		fs.listen(key, f, 0)
	}
}

// listen passes on what the members say of a key at or above a revision of the store.
func (fs *feeds) listen(key string, f *feed, from int64) {
	ctx, stop := context.WithCancel(fs.life)
	f.stop = stop
	f.asOf = from
	fs.source(ctx, key, func(storeRevision, keyRevision int64, text []byte, asked time.Time) {
		fs.mu.Lock()
		defer fs.mu.Unlock()
		if ctx.Err() != nil {
			return
		}
		if storeRevision < f.asOf {
			// An event may be late, and so may the answer to a read that was under way when asOf was heard. But a read that
			// was sent afterwards finds a lower revision only if etcd has gone back, or by a rare fault of a paused member.
			if asked.After(f.heardAt) {
				fs.listenAfterRestore(key, f)
			}
			return
		}
		if storeRevision > f.asOf {
			f.asOf = storeRevision
			f.heardAt = time.Now()
		}
		// A restored etcd gives out revisions a second time, so the text is compared too.
		if keyRevision != f.revision || !bytes.Equal(text, f.text) {
			f.revision, f.text = keyRevision, text
			for r := range f.readers {
				(*r)(keyRevision, text)
			}
		}
	})
}

// listenAfterRestore asks every member anew, and drops whatever is still on its way from before the restore.
func (fs *feeds) listenAfterRestore(key string, f *feed) {
	from := f.revision
	if fs.mayGoBack(key) {
		from = 0
	}
	if from < f.asOf {
		f.stop()
		fs.listen(key, f, from)
	}
}

func (fs *feeds) stopIfIdle(key string, f *feed) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	if fs.byKey[key] == f && len(f.readers) == 0 && time.Since(f.left) >= feedLingers {
		f.stop()
		delete(fs.byKey, key)
	}
}
