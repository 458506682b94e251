package verify_test

import (
	"math"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/primary/decode"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

// A new primary's slot still has the commits with which it applied its last batches as the standby. Their timestamps can be
// above the U of their rows, so a scan that took them back would find rows missing that are there.
func TestADeepScanJustAfterASwitchoverBlamesNobody(t *testing.T) {
	s := startSite(t, rig.Options{})
	s.fresh()
	// A reader of the slot keeps the standby from moving it on, until the promotion ends that reader.
	west := config.Server{Conninfo: s.Leaders("west")[0].AdminConninfo}
	pgtest.Eventually(t, "the slot is ours", func() bool {
		log, err := decode.Open(t.Context(), west, math.MaxInt64) // from so far on that it is sent nothing
		pgtest.Must(t, err)
		time.Sleep(200 * time.Millisecond)
		ours := ask[bool](s, "west", `SELECT EXISTS (
			SELECT FROM pg_replication_slots JOIN pg_stat_activity ON pid = active_pid WHERE application_name = 'tidemark decode')`)
		if !ours {
			log.Close()
		}
		return ours
	})
	s.tamper(`SELECT tidemark.advance_clock(tidemark.clock() + 4000000)`)
	s.write(`INSERT INTO shard_0000.cold VALUES (0, 'last', '')`)

	// The old primary cannot apply, so the sync point of the handoff stays the newest.
	stall, err := pgx.Connect(t.Context(), s.Leaders("east")[0].AdminConninfo)
	pgtest.Must(t, err)
	defer stall.Close(t.Context())
	_, err = stall.Exec(t.Context(), `SET tidemark.internal = on; BEGIN; LOCK tidemark.history IN SHARE MODE`)
	pgtest.Must(t, err)
	_, err = s.Lab.Output(t.Context(), "switchover", "--yes", "--to", "west", "--deadline", "4m")
	pgtest.Must(t, err)
	pgtest.Eventually(t, "the old primary has become the standby", func() bool {
		for _, server := range s.Leaders("east") {
			ready, err := trial.Ask[bool](t.Context(), server.AdminConninfo, `SELECT EXISTS (SELECT FROM tidemark.reigns WHERE reign = 2 AND todo IS NULL)`)
			if pgtest.Must(t, err); !ready {
				return false
			}
		}
		return true
	})
	s.expect("--deep")
}
