package handoff_test

import (
	"testing"

	"github.com/tidemark-db/tidemark/lab/pgserver/pgtest"
)

func TestARejoinUndoesUpdatesWhoseLargeValuesWereNotLogged(t *testing.T) {
	const (
		large  = `(SELECT string_agg(md5(id || '.' || j || random()), '') FROM generate_series(1, 500) j)`
		digest = `SELECT sum(hashtext(d::text)) FROM public.documents d`
	)
	o := withNotes(t, 1)
	o.run("east", 0, "CREATE TABLE public.documents (id int PRIMARY KEY, n int UNIQUE, middling text, body text)",
		"INSERT INTO public.documents SELECT id, id, repeat('x', 600), "+large+" FROM generate_series(1, 5) id")
	want := o.ask("east", 0, digest)
	o.awaitPoint("east")
	pgtest.Must(t, o.Kill(t.Context(), "agent:east"))
	o.awaitWrite("east", 0, `UPDATE public.documents SET n = n + 10; UPDATE public.documents SET body = `+large+` WHERE id = 1;
		DELETE FROM public.documents WHERE id = 2; UPDATE public.documents SET id = 2 WHERE id = 3;
		UPDATE public.documents SET middling = middling || 'y' WHERE id = 4; UPDATE public.documents SET n = n + 10`)
	o.loseEast()
	pgtest.Must(t, o.Start(t.Context(), "east"))
	o.expectRejoin("west", "2")
	if got := o.ask("east", 0, digest); got != want {
		t.Errorf("the rows are not as they were before the lost writes")
	}
	if o.ask("east", 0, `SELECT count(*) FROM tidemark.lost_writes WHERE change->>'unchanged' = '["body"]'`) != 10 {
		t.Errorf("the report should name the column that ten updates left alone")
	}
}
