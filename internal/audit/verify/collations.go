package verify

import (
	"context"
	"fmt"

	"github.com/tidemark-db/tidemark/internal/database"
)

// outdatedCollations gives a mismatch for each collation whose library has changed under the standby's indexes.
func outdatedCollations(ctx context.Context, standby database.Querier) (found []Mismatch, err error) {
	outdated, err := database.OutdatedCollations(ctx, standby)
	for _, c := range outdated {
		detail := fmt.Sprintf("The standby's indexes were sorted by its version %s, and the library now has %s.", c.Recorded, c.Actual)
		found = append(found, Mismatch{Object: "collation " + c.Name, In: InIndexes, Detail: detail})
	}
	return found, err
}
