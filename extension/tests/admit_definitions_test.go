package extension_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver"
	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestADefinitionFromBeforeTheEnrolmentMayNotNameAnOID(t *testing.T) {
	s := pgtest.Start(t)
	s.Exec(`CREATE SEQUENCE q; CREATE SCHEMA scratch; CREATE TABLE t (a bigint)`)
	s.Exec(`SELECT tidemark.enrol('test', 'east', 'n0', 'primary', 1, 'shard_*', '{scratch}')`)
	admin := s.Connect(pgserver.Superuser)
	var oid uint32
	pgtest.Must(t, admin.QueryRow(t.Context(), `SELECT 'q'::regclass::oid`).Scan(&oid))
	for definition, refused := range map[string]bool{
		`ALTER TABLE t ALTER a SET DEFAULT nextval(%d)`:         true,
		`ALTER TABLE t ADD CHECK (a < currval('%d'::oid))`:      true,
		`CREATE VIEW v AS SELECT nextval(%d::bigint)`:           true,
		`CREATE DOMAIN d AS bigint DEFAULT nextval(%d)`:         true,
		`CREATE POLICY p ON t USING (a = currval(%d))`:          true,
		`ALTER TABLE t ALTER a SET DEFAULT nextval('%d')`:       false, // a dump gives its name
		`ALTER TABLE t ALTER a SET DEFAULT %d`:                  false,
		`CREATE TABLE scratch.t (a bigint DEFAULT nextval(%d))`: false,
	} {
		_, err := admin.Exec(t.Context(), `BEGIN; SET tidemark.internal = on;`+fmt.Sprintf(definition, oid)+`; SELECT tidemark.admit_bodies()`)
		if refused && !strings.Contains(fmt.Sprint(err), "by its OID") || !refused && err != nil {
			t.Errorf("%s gave %v", definition, err)
		}
		commitExpect(t, admin, `ROLLBACK`, "")
	}
}
