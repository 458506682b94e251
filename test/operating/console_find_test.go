package operating

import (
	"fmt"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/jackc/pgx/v5"
)

// search types into a field, and presses Enter.
func (b *browser) search(field, text string) {
	b.t.Helper()
	b.run(fmt.Sprintf(`document.querySelector(%q).value = ""`, field))
	must(b.t, chromedp.Do(b.tab, chromedp.SendKeys(field, text+"\r")))
}

// fitsAPhone checks that nothing has to be scrolled sideways.
func (b *browser) fitsAPhone() {
	b.t.Helper()
	must(b.t, chromedp.Do(b.tab, chromedp.EmulateViewport(360, 740)))
	if wide := b.run(`[...document.querySelectorAll("html, section, #points")].filter((e) => e.scrollWidth > e.clientWidth).map((e) => e.innerText.slice(0, 30))`); wide != "" {
		b.t.Errorf("these parts are wider than a phone: %q", wide)
	}
}

func TestTheConsoleFindsAShardAndASyncPoint(t *testing.T) {
	d := start(t)
	b := d.browse()
	d.load()
	old := d.awaitPoint().Marker

	const odd = `shard_<img src=x>&amp;%41+/#"WWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWW`
	d.exec(d.connect(d.Leaders("east")[0].Conninfo), fmt.Sprintf(`CREATE SCHEMA %[1]s; CREATE TABLE %[1]s.t (id int PRIMARY KEY)`, pgx.Identifier{odd}.Sanitize()))
	b.await("#shard-count", "9 on 2 nodes")
	b.loggedOut.Store(true) // what is typed while the console does not answer counts too
	b.await("#verdict", "no answer")
	b.search("#shard-query", "D_0005")
	b.await("#matches", "shard_0005 on n1")
	b.lacks("#matches", "shard_0004")
	b.loggedOut.Store(false)
	b.await("#focus-title", "Node n1")
	b.await("#focus", "Shardshard_0005")
	b.search("#shard-query", "<b>none")
	b.await("#matches", `No shard's name has "<b>none"`)
	b.search("#shard-query", "<img")
	b.await("#matches", odd)
	b.await("#focus", odd)

	must(t, d.switchOver("west"))
	b.await("#handoffs", "done in")
	b.await("#handoffs .labels", "announced", "sealing", "swapped", "the new primary opens")
	d.awaitPoint()
	for _, text := range []string{fmt.Sprint(old.Number), old.U.Time().Format("2006-01-02 15:04:05.000"), (old.U + 1).Time().Format("15:04:05.000000")} {
		b.search("#point-query", "<b>soon")
		b.await("#proof", `cannot tell which sync point is meant by "<b>soon"`)
		b.search("#point-query", text)
		b.await("#proof", old.Hash().String())
	}
	b.fitsAPhone()
	b.search("#point-query", "999,999,999")
	b.await("#proof", "cannot find sync point 999999999", "the newest is")
	b.search("#point-query", "2001-01-01 00:00")
	b.await("#proof", "The next that is kept is 1,")
}
