# Are the changed tests as strict as before? (by reading, at 03a1c2e3 against c840de6a)

One test lost a check: joining_test.go. The rest are as strict, or lost only what tested deleted code. I ran none of them.

| Test | Verdict |
|---|---|
| role/handoff/joining_test.go | **Weaker in one place.** The two `acrossNodes` statements were refused by `tm_require_joined`. Now `expectStillBeingAdded` also accepts the K200 fence's detail, "still being added". The first fails at its INSERT and never reaches PREPARE; either refusal passes the second. I found no other test with `tm_require_joined`'s words. That guard alone protects a node that has a lease but is in no sync point yet (also `--join-now`). Mend: send both in that state, and demand "across nodes". Otherwise: `writeAhead` keeps the old writes by lifting the flag, which is fair. The busy writer now runs with `tidemark.internal`, so it is no application's write; its error is ignored, as before. The test of two switchovers is rightly reversed, and stricter. `copyAhead` waits for `joining`, so none sees T4653. |
| test/upgrade | **As strict for 4 -> 5, and wider:** five failovers for one, the feed's resume, format 3's path, a golden format 4, two new refusals. Gone with their code: step 3's refusals for page checksums and for unarchived changes by hand. The view over `hand_dumps` still has to restore (earlier_test). Its refusal is now shown by a table in the update's way, so "depends on" is untested, but this update drops no table. `TestAnUpgradeIsKilledAtEachStep` no longer calls `keepLoad` after the last, whole run; `checkUpgraded` follows. Gaps: no switchover towards old agents (T4652), no dump with a check across the way back (T4651), only the default interval (T4650), failovers only without replicas. |
| operating/thief_test.go | As strict. Gossip is deleted. `Timekeeper.Enlist` has the same audience, and must give Forbidden, so an unknown service would not pass. transport_test has the same swap. |
| extension/tests/reads_lease_test.go, rows_whole_test.go | As strict. `readsLease` sends the same SQL in the same order as the deleted `LeaseToReaders`, and no expectation changed. No agent gives such timed leases any more, so these test only the library. |
| config/names_test.go | Stricter: one row now demands a refusal. |
| known-bugs/T2112 | As strict. `CREATE SCHEMA pglogical` only moved before `init`. |
| journal/data/cases/E6 | As strict. The only difference from the original is `CREATE SCHEMA regional` before `init`; the table, the trigger and both checks are the same. The copy is not executable (mode 644), and needs lib.sh and adopt.sh beside it. The original now ends UNKNOWN at `enrols`. |
| lab/seed | As strict for the new rule: base and name each change the seed, the comment and `after` do not, and `For` uses base.txt. The cases that went tested the deleted hash. |
| test/runner | As strict: the old tests got only field names, and one was added. The change only sorts; it drops and repeats no job. |

**The seeds do what the journal says.** A seed is SHA-256 of the base and "FOLDER NAME", in the runner (also RAPID_SEED and the known bugs) and in `pgtest.Seed`; `TIDEMARK_SEED` overrides it. `draw-seeds` takes the base from /dev/urandom. Changed tests start after the steps and before the others, and a commit that is missing costs only the order. Small things that it does not say:
- A test in an untracked file is not seen as new (`git diff`), nor is a changed script in test/known-bugs.
- A renamed test draws anew, and base.txt's history does not show that.
- Nothing enforces a new base for each batch: if it is forgotten, the seeds stay fixed with no warning.
