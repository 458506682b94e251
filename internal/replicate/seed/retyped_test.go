package seed_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/database"
)

func TestACopyThatTypeChangesSpoilKeepsThemWaiting(t *testing.T) {
	t.Parallel()
	w := startTwins(t, `CREATE TYPE money2 AS (amount int); CREATE TABLE prices (price money2); INSERT INTO prices (price.amount) VALUES (1)`)
	for i := range 2 {
		w.interrupt(0)
		w.primary.Exec(fmt.Sprintf(`ALTER TYPE money2 ADD ATTRIBUTE a%d int`, i))
		if err := w.run(1 << 30); database.ServerError(err).Code != "22P02" {
			t.Fatalf("the copy should have failed on a value of the new shape, and gave %v", err)
		}
	}
	if !w.service.Shields() {
		t.Error("the next snapshot lets migrations spoil the copy again")
	}
	w.finish()
	w.mustBeEqual()
	if w.service.Shields() {
		t.Error("the next copy keeps migrations waiting from its start")
	}
}
