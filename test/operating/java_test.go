package operating

import (
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"github.com/tidemark-db/tidemark/lab/payments"
)

func TestJavaCommitsAcrossNodes(t *testing.T) {
	d := start(t)
	before := d.awaitPoint().Marker
	args := []string{"-cp", "/usr/share/java/postgresql.jar", "../../examples/java/Transfer.java", "n0"}
	for node, server := range d.Leaders("east") {
		c, err := pgx.ParseConfig(server.Conninfo)
		must(t, err)
		args = append(args, fmt.Sprintf("jdbc:postgresql://%s:%d/%s?user=%s", c.Host, c.Port, c.Database, c.User), payments.ShardName(4*node), fmt.Sprint(d.layout.FirstAccount(4*node)))
	}
	out, err := exec.CommandContext(t.Context(), "java", append(args, "7")...).CombinedOutput()
	// It prints more than the timestamp if its last step fails.
	if _, parseErr := strconv.ParseInt(strings.TrimSpace(string(out)), 10, 64); err != nil || parseErr != nil {
		t.Fatalf("%v: %s", err, out)
	}
	after := d.awaitPoint().Marker
	for node, want := range []int64{-7, 7} {
		var moved int64
		sum := fmt.Sprintf(`(SELECT sum(balance) FROM tidemark.at(NULL::%s.accounts, %%d))`, payments.ShardName(4*node))
		must(t, d.connect(d.Leaders("west")[node].AdminConninfo).QueryRow(t.Context(), fmt.Sprintf("SELECT "+sum+" - "+sum, after.D, before.D)).Scan(&moved))
		if moved != want {
			t.Errorf("the balances of node %d have moved by %d", node, moved)
		}
	}
}
