# A major upgrade behind a short list of statements

2027-01-10. It replaces [the first attempt](major-upgrade.md), which was taken out, and mends U101.

**The problem.** `pg_upgrade --check` passed on an enrolled server, and the real run then stopped amid the extension's tables. Users had to remove Tidemark, and copy everything again.

## Only the standby is upgraded

| Option | Verdict |
|---|---|
| Upgrade both sides in place, in one window | Not built. A primary would lose its slot, and get a new system identifier and timeline 1. Each of those is what tells an old or foreign disk from the node's own, so each check would need an exception. |
| **Upgrade the standby, and switch over** | Chosen. A handoff begins a reign with a new slot, at a base that both sides are proved to hold. It also serves for one window. `pg_upgrade` is refused on a primary, and on a former one that has not rejoined. |

Under `pg_upgrade` the library now sets only that one hook. Its others had read the extension's tables half made.

## How the twins know

| Option | Verdict |
|---|---|
| The agents tell each server its twin's version | The first attempt. A statement that was committed just before would still be replayed by the other version. |
| A marker schema | Another database cannot see it, and roles can be changed from there. |
| **A setting of the database, `tidemark.major_upgrade`** | Chosen. It is itself a schema change, so it has a place in the stream. A disk that has it has applied every statement that was not on the list, and only such a disk is upgraded. |

The list is in `extension/src/ddl/major.c`. It goes by the parse tree, and has no comparison of grammars. Its statements were run in both directions between 15 and 18, which is evidence and no proof.

## Traps

- Schemas, foreign servers and user mappings get new OIDs. `finish_pg_upgrade` gives up what was noted under the old ones, on the safe side.
- On 18 a new partition's `NOT NULL` has its parent's name, and `pg_upgrade` makes up another. So the twins would differ for good after one partition. The same function gives each its parent's. It also clears `connoinherit` of a partition's keys, which `verify` found to differ likewise.
- Each version's `pg_dump` prints the same view and the same grant differently, and 18 has a dictionary more. That gave ten false mismatches. Across versions only the fingerprint's portable part counts, and the roles.

## What is left

- A value that only the newer version has is not refused. The first attempt did that in `admit/older.c`.
- Nothing stops a `RESET` while the versions differ. The next schema change then stops the standby, as it always did.
- A partition that is made meanwhile, under a foreign key, may get another name for that key on 18. That was not tried.
- Only 15 to 18 was run, with the option `pg_attver` removed first, since no 18.7 was at hand. Patroni was not tried.
