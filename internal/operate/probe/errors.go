package probe

import (
	"context"
	"log/slog"
	"strings"
	"sync"
	"time"

	"github.com/tidemark-db/tidemark/internal/wire"
)

// LastError remembers the newest failure that a process has logged, whichever of its parts had it. A report shows it where
// it cannot tell a cause. The zero LastError is ready, and safe for concurrent use.
type LastError struct {
	mu   sync.Mutex
	text string
	at   time.Time
}

// Watch gives a logger that also tells l of each warning with an attribute "error".
func (l *LastError) Watch(log *slog.Logger) *slog.Logger {
	return slog.New(watcher{log.Handler(), l})
}

// Describe fills in the last error, if there was one.
func (l *LastError) Describe(status *wire.ProcessStatus) {
	l.mu.Lock()
	defer l.mu.Unlock()
	status.LastError, status.LastErrorAgeMs = l.text, millisSince(l.at)
}

type watcher struct {
	slog.Handler
	last *LastError
}

func (w watcher) WithAttrs(attributes []slog.Attr) slog.Handler {
	return watcher{w.Handler.WithAttrs(attributes), w.last}
}

func (w watcher) WithGroup(name string) slog.Handler {
	return watcher{w.Handler.WithGroup(name), w.last}
}

func (w watcher) Handle(ctx context.Context, record slog.Record) error {
	for attribute := range record.Attrs {
		if attribute.Key != "error" || record.Level < slog.LevelWarn {
			continue
		}
		// Viewers may read this, and the detail of a rendered problem may quote a row.
		fact, _, _ := strings.Cut(strings.TrimPrefix(attribute.Value.String(), "error:"), "\ndetail:")
		w.last.mu.Lock()
		w.last.text, w.last.at = record.Message+": "+strings.Join(strings.Fields(fact), " "), time.Now()
		w.last.mu.Unlock()
	}
	return w.Handler.Handle(ctx, record)
}
