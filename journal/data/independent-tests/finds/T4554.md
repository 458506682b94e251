# T4554 A feed asked by a later name silently lacks a dropped partition's changes
- **Promise:** C8, C6; change-feed.md: names "at its end" are followed through renames. T4550's family, with no move and one node.
- **Harm:** wrong answer, exit 0. By its present name, a renamed partitioned table lacks every change to the partitions that were dropped before the rename. The same for a renamed shard's dropped tables (`--shard`), and for all of a plain table's changes before `SET UNLOGGED`/`SET LOGGED` (also, seen once, before DELETE + TRUNCATE). The former name gives them all.
- **Takes:** plain use, no fault; both steps inside the span of `--since`.
- **Cause:** `follower.meetLater` (feed/follower.go) turns a later name into the ids that exist at the end, and not into the former name. Kin, a false stop: after a large table's retype or TRUNCATE the later name gives "cannot follow shard_1.a: ... it was not wanted as shard_1.a".
- **Rule:** trace a later name back to the name at the start (a first pass over the schema changes), and then follow that; or refuse later names.
- **Repeats:** 4 of 4 (three forms); 0 of 2 with only the rename.
