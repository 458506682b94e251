package initcopy_test

import (
	"fmt"
	"testing"

	"github.com/tidemark-db/tidemark/internal/initcopy"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestASchemaWithMoreObjectsThanLocksIsCopiedAgain(t *testing.T) {
	t.Parallel()
	w := &twins{t: t, primary: pgtest.Start(t), standby: pgtest.Start(t, "max_locks_per_transaction = 10", "max_connections = 30", "max_prepared_transactions = 10")}
	for lot := range 10 {
		w.primary.Exec(fmt.Sprintf(`DO $$ BEGIN FOR n IN 1..40 LOOP
			EXECUTE format('CREATE TABLE %%I (%%s)', 't%d_' || n, (SELECT string_agg(format('c%%s int DEFAULT 0', c), ', ') FROM generate_series(1, 20) c));
		END LOOP; END $$`, lot))
	}
	w.enrol()
	w.finish()
	pgtest.Must(t, initcopy.Request(t.Context(), w.admin, 1))
	w.finish()
	w.mustHaveTheSameCatalog()
}
