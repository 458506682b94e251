package aged

import (
	"context"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/internal/archive"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/lab/objectstore"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAPlanAndARestoreAskAStoreNoMoreAfter35DaysThanAfterTwo(t *testing.T) {
	t.Parallel()
	ctx, store := t.Context(), objectstore.Start(t)
	requestsAt := func(days int) [2]int64 {
		shape := Shape{URL: store.URL, Nodes: 1, Days: days, Every: day / (perObject + 2*archive.MergeFan)}
		pgtest.Must(t, shape.Make(ctx, func(fleet.NodeName) {}))
		a, err := archive.Open(shape.Config())
		pgtest.Must(t, err)
		view, err := a.View(ctx)
		pgtest.Must(t, err)
		span := view.Span()
		audit, err := view.Check(ctx, archive.Expected{From: 1, Through: span.To.Number}, func(context.Context, uint64) (fleet.Marker, bool) { return fleet.Marker{}, false })
		if age := span.To.U.Sub(span.From.U); err != nil || !audit.OK || age < time.Duration(days)*day {
			t.Fatalf("the archive is %v old, and its check gives %+v and %v", age, audit, err)
		}
		head, err := view.Marker(ctx, span.To.Number)
		pgtest.Must(t, err)

		before := store.Requests()
		pgtest.Must(t, planFailover(ctx, a, head))
		planned := store.Requests()
		_, err = startRestore(ctx, a, head.Number)
		pgtest.Must(t, err)
		return [2]int64{planned - before, store.Requests() - planned}
	}
	if young, old := requestsAt(2), requestsAt(35); young != old || old[0] > 50 || old[1] > 75 {
		t.Errorf("they make %v requests after two days, and %v after 35", young, old)
	}
}
