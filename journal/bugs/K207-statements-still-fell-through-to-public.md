# K207: after a shard's move, five more forms of statement fell through to public

State: mended. Harm: loses data. Mechanism: shard moves.

**Who found it.** It was found by an independent test that a model ran.

**How it showed.** With `search_path = shard_1, shard_common, public`, a payment was acknowledged into `public.payments` on the node that the shard had left. So it was for a role named like its shard.
A read on the standby gave 0 rows, `nextval` gave the template's values, and `DROP TABLE` dropped the template.

**The cause.** The fix of [B700](B700-a-write-fell-through-to-public.md) objected only if none of the path's shards was there, only on a primary's leader, and only to queries, `COPY` and `TRUNCATE`.

**The fix.** One rule on every server, in `capture/missing_shard.c`: no schema that follows a missing shard is used, unless it is a shard too. Sequences are found by their locks at the statement's end, and schema changes are refused outright.
`"$user"` counts if a schema of that role's name has been renamed or dropped on this server, which `tidemark.former_names` records.

| Option | Verdict |
|---|---|
| Hide the later schemas from the path, by PostgreSQL's hook for searching a schema | It would be exact for every statement, and let full names work. But an extension's operators in `public` would vanish in silence, and `citext` would compare as text. |
| Count `"$user"` for any role that looks like a shard | A role such as `shard_admin` would lose `public` at the upgrade. |

**The cost.** One path that lists all shards before `public`, for use on every node, can no longer use `public` or change the schema. The template's sequence still gives out the one value that is refused.

**What is left.** A server that is copied or restored after the move has no record for `"$user"`. A function of the same name in `public` is still called, and only its tables are checked, under its own path if it sets one.

**The tests.** `TestNoStatementFallsThroughToPublicWhenItsShardHasLeft`, which had demanded that a second shard lift the check, and `TestTheDefaultPathNamesAShardOnlyIfTheNodeHasHadThatShard`.
