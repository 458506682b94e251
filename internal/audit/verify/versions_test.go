package verify

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/lab/migrate"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestAcrossVersionsOnlyRealDifferencesCount(t *testing.T) {
	t.Parallel()
	servers := []*pgtest.Server{pgtest.StartFrom(t, pgtest.NewerBinDir(t)), pgtest.Start(t)}
	for _, s := range servers {
		s.Exec(migrate.OfEveryVersion)
		s.Exec(`SELECT tidemark.enrol('d', 'c', 'n', 'standby', 1, 'shard_*', '{}')`)
	}
	inventoryOf := func(i int) inventory {
		twin, err := database.ReadMajors(t.Context(), servers[1-i].Connect(pgserver.Superuser))
		pgtest.Must(t, err)
		found, err := takeInventory(t.Context(), config.Server{Name: "s", Conninfo: servers[i].Conninfo(pgserver.Superuser)}, nil, twin.Own)
		pgtest.Must(t, err)
		return found
	}
	older := inventoryOf(1)
	if differences := older.differences(inventoryOf(0)); len(differences) > 0 {
		t.Fatalf("equal schemas differ in %v", differences)
	}
	known := 0
	for _, sql := range []string{
		`ALTER TABLE payers ALTER name DROP NOT NULL`,
		`ALTER TABLE heirs ALTER note DROP NOT NULL`,
		`ALTER TABLE people ALTER other TYPE text COLLATE "POSIX"`,
		`CREATE OR REPLACE VIEW joined AS SELECT fees.id FROM payers JOIN fees ON payer = payers.id`,
		`CREATE OR REPLACE VIEW nested AS SELECT id FROM payers p WHERE EXISTS (SELECT FROM fees WHERE payer = fees.id)`,
		`REVOKE TRUNCATE ON payers FROM clerks`,
		`GRANT clerks TO ann WITH SET FALSE`,
		`ALTER TEXT SEARCH DICTIONARY english_stem (stopwords = german)`,
	} {
		servers[0].Exec(`SET tidemark.internal = on;` + sql)
		differences := older.differences(inventoryOf(0))
		if len(differences) <= known {
			t.Errorf("%s makes no difference", sql)
		}
		known = len(differences)
	}
}
