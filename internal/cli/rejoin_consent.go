package cli

import (
	"fmt"

	"github.com/tidemark-db/tidemark/internal/database"
	"github.com/tidemark-db/tidemark/internal/fleet"
	"github.com/tidemark-db/tidemark/internal/problem"
	"github.com/tidemark-db/tidemark/internal/role/handoff"
	"github.com/tidemark-db/tidemark/internal/role/rejoin"
)

// askToDiscard is the answer when some nodes of a rejoin need --discard-unreported. That consent counts for every node, and lets one end a
// prepared part by a guess if its home is down. So while other nodes have not finished, the operator is sent to those first.
func askToDiscard(asking, unfinished []fleet.NodeName, obstacles string) error {
	hint := `Save what you need from those servers with ` + database.StaleDump + `. Then run "tidemark rejoin --discard-unreported", which copies them again.`
	if len(unfinished) > 0 {
		hint = fmt.Sprintf(`First make sure that the servers and agents of %s are up, and run this again: the flag would give up their writes too if they are down. `+
			`If they are up and only wait for %s, go on. %s`, handoff.NameNodes(unfinished), handoff.NameNodes(asking), hint)
	}
	return problem.New(rejoin.Unreported, "cannot rejoin %s", handoff.NameNodes(asking)).WithDetail("%s", obstacles).WithHint("%s", hint)
}
