# T4550 A feed asked by a later name silently lacks all that came before the shard's move
- **Promise:** C8, C6. change-feed.md: names are taken "at its end" and followed; "When a shard moves, its rows simply go on changing on another node."
- **Harm:** wrong answer, exit 0. `feed --since T --table shard_0000.balances --key id=42` (the present name) lacks every change from before the move, and shows the copying as an insert of the account. By the former name the same question gives both debits. The same with `--shard` after a schema's rename.
- **Takes:** plain use, no fault: a move by fleet.md, then a rename, both inside the span; PostgreSQL 15.
- **Cause:** `follower.meetLater` (feed/follower.go) marks only the id that has the name at the end, which is the copy's. So the copy is wanted from its creation, the source never is, and `findMoves` sees no move. The guard in `filter.start` looks only at tables that exist at the start.
- **Rule:** when a table that is wanted only through `ids` takes a name which a table on another node gives up in that transaction, stop with 2 (or resolve later names backwards first).
- **Repeats:** 3 of 3 (two forms); 0 of 2 without the move.
