# T4557 A shard that is created after a feed's start, and then moves, shows its copying and its drop
- **Promise:** C8; change-feed.md: "When a shard moves, its rows simply go on changing on another node."
- **Harm:** small. `feed --after-point N --shard shard_0000` gives one insert twice (the second in `arriving`) and then deletes it (in `departed`), exit 0. A consumer that follows node and schema stays right; one that counts the shard's changes, or keys by id, does not.
- **Takes:** plain use, no fault, no rename but the move's: a replay over a span in which the shard is made and moved.
- **Cause:** T4550's. The name is unknown at the start, so `meetLater` wants the copy's id from its creation, and `findMoves` sees no move.
- **Rule:** as T4550 and T4554: resolve a later name backwards to where it began.
- **Repeats:** 2 of 2; 0 of 1 if the shard exists at the start.
