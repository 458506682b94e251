package schema

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestTheTwinIsNotToldThePasswordsThatCommandThePrimary(t *testing.T) {
	t.Parallel()
	s := pgtest.Start(t)
	s.Exec(`CREATE ROLE tidemark SUPERUSER LOGIN PASSWORD 'a'; CREATE ROLE tidemark_lease PASSWORD 'b'; CREATE ROLE app PASSWORD 'c'; ALTER ROLE postgres PASSWORD 'd'`)
	var told string
	pgtest.Must(t, s.Connect("tidemark").QueryRow(t.Context(), `
		SELECT string_agg(role ->> 'rolname', ' ') FROM jsonb_array_elements((`+ReadRoles+`)::jsonb -> 'roles') role
		WHERE role ->> 'rolpassword' IS NOT NULL`).Scan(&told))
	if told != "app" {
		t.Errorf("it is told the passwords of %s", told)
	}
}
