package status

import (
	"fmt"
	"time"

	"github.com/tidemark-db/tidemark/internal/wire"
)

const (
	codeOpenTransaction = "open_transaction"
	// longOpen is the age from which a transaction may be named as the one that holds WAL, or that a copy waits for.
	longOpen = 3 * time.Second
	// muchWAL stands in for a quarter of max_slot_wal_keep_size, if that is unlimited.
	muchWAL = 4 << 30
)

// openWriter names a server's oldest transaction that has written, and says how to end it. It is false if that one is young.
func openWriter(s side) (name, hint string, found bool) {
	w := s.database().GetOldestWriter()
	if millis(w.GetAgeMs()) < longOpen {
		return "", "", false
	}
	return fmt.Sprintf("the transaction of pid %d (%s), open for %s", w.Pid, w.Name, span(millis(w.AgeMs))),
		fmt.Sprintf("Have its owner end it, or run SELECT pg_terminate_backend(%d) on %s.", w.Pid, s.server), true
}

// checkOpenWriter warns of WAL that the slot keeps although the twin has confirmed it. Only an open transaction explains much of that.
func (d *diagnosis) checkOpenWriter(primary side) {
	db := primary.database()
	held, much := db.GetRetainedWalBytes()-db.GetUnconfirmedWalBytes(), int64(muchWAL)
	if db.GetRetainedWalLimit() > 0 {
		much = db.RetainedWalLimit / 4
	}
	if name, hint, found := openWriter(primary); found && held > much {
		d.warn(codeOpenTransaction, string(primary.server), fmt.Sprintf("%s, makes the slot keep %s of WAL", name, size(held)),
			hint+" At max_slot_wal_keep_size the standby has to be copied again.")
	}
}

// copyWaits finds the transaction that a copy's snapshot is waiting for.
func (p pair) copyWaits(c *wire.Copy) (Holdup, bool) {
	name, hint, found := openWriter(p.primary)
	if !found || c.GetStage() != "snapshot" {
		return Holdup{}, false
	}
	return p.holdup(p.primary, StageCopy, codeOpenTransaction, "the copy of its twin cannot start before the end of "+name, hint), true
}
