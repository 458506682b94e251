package demo

import (
	"strings"
	"testing"
	"time"

	"github.com/tidemark-db/tidemark/lab/labtest"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheStoryIsTrue(t *testing.T) {
	labtest.TakeTurn(t)
	var told strings.Builder
	if err := Play(t.Context(), Options{Dir: labtest.Dir(t), BinDir: pgtest.BinDir(), Seed: 1, Out: &told, Beat: 200 * time.Millisecond}); err != nil {
		t.Fatalf("%s\n%v", &told, err)
	}
}
