package verify_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
	"github.com/tidemark-db/tidemark/lab/rig"
	"github.com/tidemark-db/tidemark/lab/trial"
)

func TestATruncateEndsAQuarantineAndTheDamagedPastStaysRefused(t *testing.T) {
	s := startSite(t, rig.Options{})
	before := s.fresh()
	s.tamper(`UPDATE shard_0000.cold SET note = 'x' WHERE id = 7`)
	s.expect("--deep --shard shard_0000", "standby shard_0000.cold")
	s.write(`SET tidemark.small_table_size = 0; TRUNCATE shard_0000.cold`)
	pgtest.Eventually(t, "the quarantine ends", func() bool { return ask[bool](s, "west", `SELECT NOT EXISTS (SELECT FROM tidemark.quarantine)`) })
	s.expect("--deep")
	if _, err := trial.Ask[int](t.Context(), s.Leaders("west")[0].AdminConninfo, `SELECT count(*) FROM tidemark.at(NULL::shard_0000.cold, $1)`, int64(before.D)); err == nil {
		t.Fatal("the damaged rows can be read")
	}
}
