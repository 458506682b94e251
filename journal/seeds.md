# Seeds that follow from the code

2027-01-10

**The problem.** The suite failed about every second run, and most scenarios drew a new seed each time. A failure could not be repeated, and a second run of the same
code hid it. `TestFailoverDuringMigrations` did not even print its seeds.

| Option | For | Against |
|---|---|---|
| New seeds in each run, printed | Most draws | A second run still hides a failure |
| One fixed seed for each test | Repeats | Never tries anything new. Of 35 occasional failures on record, 11 were the product's bugs. |
| From the commit's id | Simple | A commit of the journal, or an amended message, draws anew. A dirty tree has no id. |
| **From the test's name and a hash of the code** | Repeats, and each change of code draws anew | A failure can still vanish with the next change, so it must be kept apart |

The first three were only reasoned about. The hash leaves out the documents, the journal and the measured costs, so that describing a failure never makes it go away. It reads
`.gitignore` and does not ask `git`, so a source archive works too.

`test/runner` gives each test its seed in `TIDEMARK_SEED`, and in `RAPID_SEED` for the property tests. The lab's commands take it as their default, which covers the scripts.

**What a seed does not fix.** The scheduler, the link's losses and garbling, the product's own salts, `random()` in tests' SQL, and the ids of transfers, from which the workload `week` draws its documents.
About twenty tests keep fixed seeds. An independent check also showed that a stray log in the tree changed the hash, so logs and editors' backups are left out; any other stray file still counts.
Random statements also choose from the catalog,
which other sessions change meanwhile. So each is now written to `statements.log` among the lab's logs, which are kept after a failure.

**Keeping a failure.** `TestSeedsThatOnceFailed` replays a scenario's seed. A later generator may draw otherwise from it, so the bug also gets a test that needs no seed.

## `TestFailoverDuringMigrations`

It failed once, when a failover asked for `--accept-short-gaps`. Its draw was not kept.

My first guess was that some statement of the generator hides a sequence's room for good. Thirteen likely ones, such as a trigger or a change to `varchar(6)`, hid nothing. Then I ran the generator
for 50 s, in which 8,024 statements succeeded, and read the standby's gaps after every hundred steps. Five sequences needed consent, and all were `untried`: a migration had just asked for a new trial.
None did once the migrations had stopped. The planner looks four times, and the test makes three dry runs amid migrations and allowed none to object. That is the likely cause; it is not proved.

The product is right to ask, since the room is unknown at that moment. So the test was wrong. It now does what the runbook says: after a refusal that names a sequence of a randomly migrated schema, it adds
the flag. The first try still has none, and any other refusal still fails it. The scenarios' failovers had the same hole, and got the same step.
`TestFailoverAfterAMigrationThatHidesASequencesRoom` meets that refusal in every run.
