package verify

import (
	"testing"

	"github.com/tidemark-db/tidemark/internal/config"
	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheOrderInWhichTablesWereMadeIsNoDifference(t *testing.T) {
	t.Parallel()
	server := pgtest.Start(t)
	server.Exec(`SELECT tidemark.enrol('d', 'c', 'n', 'standby', 1, 'shard_*', '{}')`)
	inventoryOf := func(tables string) inventory {
		server.Exec(`SET tidemark.internal = on; DROP SCHEMA IF EXISTS s CASCADE; CREATE SCHEMA s; SET search_path = s;` + tables + `;
			ALTER TABLE middle ATTACH PARTITION leaf DEFAULT; ALTER TABLE root ATTACH PARTITION middle DEFAULT`)
		found, err := takeInventory(t.Context(), config.Server{Name: "s", Conninfo: server.Conninfo(pgserver.Superuser)}, nil)
		pgtest.Must(t, err)
		return found
	}
	const root = `CREATE TABLE root (a int DEFAULT 1 NOT NULL, b text COLLATE "C" DEFAULT 'x', c int DEFAULT 3) PARTITION BY LIST (a);`
	const middle = `CREATE TABLE middle (a int NOT NULL, b text COLLATE "C", c int) PARTITION BY LIST (a);`
	const leaf = `CREATE TABLE leaf (a int NOT NULL, b text COLLATE "C", c int);`
	primary := inventoryOf(root + middle + leaf)
	if differences := primary.differences(inventoryOf(leaf + middle + root)); len(differences) > 0 {
		t.Errorf("equal schemas differ in %v", differences)
	}
	if differences := primary.differences(inventoryOf(root + middle + leaf + `ALTER TABLE leaf ALTER c SET DEFAULT 3`)); len(differences) != 1 {
		t.Errorf("a default of one partition makes the schemas differ in %v", differences)
	}
}
