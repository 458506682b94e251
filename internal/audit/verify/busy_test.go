package verify_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
)

// keepBusy locks two tables of n0 in turn, as schema changes that never pause do. It takes the next before it lets go of the
// last, so no reader can ever have both, and a reader that does not give way stops it for good.
func (s site) keepBusy(cluster string) (stop func()) {
	locks := [2]string{`BEGIN; LOCK shard_0000.cold`, `BEGIN; LOCK shard_0001.keyless`}
	var conns [2]*pgx.Conn
	for i := range conns {
		var err error
		conns[i], err = pgx.Connect(s.Context(), s.Leaders(cluster)[0].AdminConninfo+" options='-c tidemark.internal=on -c deadlock_timeout=1h'")
		pgtest.Must(s.T, err)
	}
	_, err := conns[0].Exec(s.Context(), locks[0])
	pgtest.Must(s.T, err)
	ctx, cancel := context.WithCancel(s.Context())
	var turns sync.WaitGroup
	turns.Go(func() {
		for held := 0; ctx.Err() == nil; held = 1 - held {
			_, err := conns[1-held].Exec(ctx, locks[1-held])
			if err == nil {
				_, err = conns[held].Exec(ctx, `COMMIT`)
			}
			if err != nil && ctx.Err() == nil {
				s.Error(err)
				return
			}
			time.Sleep(time.Second) // far longer than a reader that holds one lock waits for another
		}
	})
	stop = func() {
		cancel()
		turns.Wait()
		for _, conn := range conns {
			conn.Close(context.Background())
		}
	}
	s.Cleanup(stop)
	return stop
}

func TestVerifyGetsThroughWhenSomeTableIsAlwaysLocked(t *testing.T) {
	s := startSite(t, rig.Options{})
	s.fresh()
	// Damage in both tables shows that no part is left out.
	s.tamper(`DELETE FROM shard_0000.cold WHERE id = 8; DELETE FROM shard_0001.keyless WHERE n IS NULL`)
	damaged := []string{"standby shard_0000.cold", "standby shard_0001.keyless"}

	stop := s.keepBusy("east")
	s.expect("--deep", damaged...)
	stop()

	s.keepBusy("west")
	s.expect("", damaged...)
	s.expect("--deep", damaged...)
}

func TestTheBackgroundScanGetsThroughWhenSomeTableIsAlwaysLocked(t *testing.T) {
	s := startSite(t, rig.Options{Tune: func(c *config.Config) { c.Verify.Every = time.Second }})
	s.fresh()
	s.keepBusy("west")
	later := int64(s.fresh().Number)
	pgtest.Eventually(t, "a later sync point is verified", func() bool {
		return ask[bool](s, "west", `SELECT EXISTS (SELECT FROM tidemark.scans WHERE good_point > $1)`, later)
	})
}
