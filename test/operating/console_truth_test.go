package operating

import (
	"encoding/json"
	"testing"

	"github.com/tidemark-db/tidemark/internal/operate/status"
)

func TestTheConsoleGivesBothLossesWhileANodeOfTheStandbyIsAway(t *testing.T) {
	d := start(t)
	b := d.browse()
	d.load()
	d.await("every node has a second spool", func(r *status.Report) bool { return r.Archived > 0 && len(r.SecuredAlone) == 0 })
	must(t, d.Kill(t.Context(), "west-n1"))
	d.await("the watermark has left the sync points behind", func(r *status.Report) bool { return r.AgeMillis > r.SecuredAgeMillis+10_000 })
	must(t, d.Kill(t.Context(), "east"))
	d.await("east is lost", func(r *status.Report) bool { return r.Verdict == status.Lost && len(r.Refills) > 0 })
	b.await("#roles", "after the last renewal", "That needs n1 to return", "Otherwise it is those of", "to fill an empty server", "the agent of n1 does not answer")
}

func TestTheConsoleIsNotHealthyWhileItWaitsOutADeadPrimary(t *testing.T) {
	d := start(t)
	b := d.browse()
	b.await("#verdict", "healthy")
	b.run(`window.verdicts = [], new MutationObserver(() => verdicts.push(document.querySelector("#verdict").textContent))
		.observe(document.querySelector("#verdict"), {childList: true, characterData: true, subtree: true})`)
	must(t, d.Kill(t.Context(), "east"))
	b.await("#verdict", string(status.Lost))
	if before := b.run(`verdicts[verdicts.indexOf("` + string(status.Lost) + `") - 1] ?? "healthy"`); before == "healthy" || before == "no answer" {
		t.Errorf("the page did not show the stall until the primary was known to be lost: %s", b.run("verdicts"))
	}
}

func TestAnIsolatedPrimaryDoesNotTakeItsLastSyncPointForTheNewest(t *testing.T) {
	d := start(t)
	d.awaitPoint()
	must(t, d.switchOver("west"))
	b := d.browse()
	d.awaitPoint()
	must(t, d.Kill(t.Context(), "east", "etcd:witness"))
	b.await("#roles", "as last heard", "Sync pointnot known")
	var r status.Report
	out, _ := d.Output(t.Context(), "status", "--json")
	if must(t, json.Unmarshal(out, &r)); r.Point != 0 {
		t.Errorf("status gives sync point %d", r.Point)
	}
}
