# The first mends of 0.5.0, their checks, and what waits

2027-01-11. Models wrote the mends, and other models tested them independently. Each mended bug has a report in [bugs](bugs/README.md).

## The whole runs

The base for the seeds was drawn once, as 00dab5ef5844ce79, and all runs had it.

| Commit | Result | Took |
|---|---|---|
| 112fc9a9 | 2,813 passed, 3 failed. One failure was the product's: [O204](bugs/O204-a-copy-resumes-on-an-old-disk.md)'s first fix took two snapshots for one. Two tests made a joining node write, which [K200](bugs/K200-a-joining-node-takes-writes-without-a-lease.md)'s fix refuses. | 46 minutes, beside other work on 8 of the 32 cores |
| 6196fa8f, with only those mends | 2,816 passed | 35 minutes, the first 20 beside such work |
| d3cd14a8, with the next mends | It had not ended when this was written | |

The 60 new marked tests and the other new tests cost about 100 of the run's 810 minutes of CPU. They have no measured cost yet, so they start slowly: run `go run ./test/runner -update`. N58's marked test could not tell in any run, and whether it could on c840de6a was not checked.

## The independent tests

| Of | Found |
|---|---|
| The core, on the mends of 85dd7088 | Four losses or wrong answers around a rebuild of etcd (T4500, T4504 to T4506), and a slow automatic failover (T4507) |
| The feed, subscribers and the operator's tools | T4550 to T4557. Three of those need PostgreSQL 18. |
| A record of clients: 7 runs, 58 faults, about 115,000 acknowledged writes | No new violation in the record, and 510 of known bugs. Reading the Go package gave T4600 and T4603 to T4605. |
| The upgrade, K200, O204 and O205 | Three faults of the fixes (T4650 to T4652), and a rest of K200 (T4653) |
| The fixes of plain reads and of commits | Three faults of the fixes (T4800, T4803, T4805), and three rests (T4804, T4806, T4807) |
| The fixes of disks, reports and dumps, mostly by reading | One fault of K215's fix (T4830) |

So the tests of the fixes found seven faults that the fixes had made, and the suite showed none of those. The record of clients has not been run on any of the fixes. Nor have the earlier cases that were mended before c840de6a, but for E6, E7, Q77 and V203.
W200, R202 and W203, and the mends of T4650 to T4653, T4800, T4803 and T4806, have had no independent test.

Each changed test was read by somebody who had not changed it. Three had become weaker and one lacked an assertion, mostly because K200's refusal satisfied a check that was meant for another guard. d3cd14a8 mends all four.
C207's form `agent` holds only with twice its time limit, since each of its reads now waits 10 s for the frozen agent. Nobody has checked that copy.

**Costs that were not measured.** No benchmark has compared this tree with c840de6a. One noisy run of plain reads gave 68 µs before and 97 after on the primary's leader, and no difference on the other three kinds of server. Measure that first.

## What waits

d3cd14a8 has the mends of W200, R202, W203, T4650 to T4653, T4800, T4803 and T4806, and the marked tests of the latest finds. Take its tree first.
8bfacb42 has the mends below, on top of d3cd14a8. It builds, and passes `go vet` and `test/layout`, but it has had no whole run. To take them up, cherry-pick `d3cd14a8..8bfacb42`.

| Mends | Not yet done |
|---|---|
| K211; the Go package (T4600, T4603 to T4605); T4551, T4553 | Two tests of refills failed with `25006` under load, for a cause that was not looked into. The tests of K211 and T4553 were not seen to fail without their fixes. `passwords_test.go` was replaced. |
| The fingerprint's constants (X200, O200), O201, O202, O207, O4300, O4301 | `audit/verify`, `audit/proof` and `initcopy` did not finish |
| One verdict on a disk, K205, K217, K218, two names for one machine, `unfence` naming its disks | Three tests were not seen to fail without their fixes. `doubt_test.go` was changed. Look for a sound disk that the log's checksum refuses. |
| Rebuilds (T4500, T4504 to T4507) | Four tests failed at a load above 250, and passed when they were run again |
| The table of a commit's ways out, R4002, B203 | The test of a rolling upgrade timed out under load |
| K201, K207, K213, C204, and the scenarios' readers beside migrations | The readers have never passed a run in their present form. C200 at a shard's move gave 172 wrong reads of 960 before its fix, and the run after it did not finish. Two tests that had asserted the bugs were changed. |
| A report is whole by its recorded span, W4200, W4201, B201 | Its lab tests, since the last rebase |

Few of these have had their new tests run five times, or `test/upgrade`, and none an independent test. 9dd26ddf adds an untested mend of T4700.
fbe91af8 keeps the independent tests' reports and scripts, their verdicts on the changed tests, and their checker of records, in `journal/data/independent-tests`.

**Why they wait.** While the whole runs had the machine, all other work shared eight cores, at a load of 300 to 500. Builds took ten minutes, and leases lapsed in the labs. Nearly all that was finished had been finished before the first run began.
Fewer things at a time would have given more.

## Not reached

- U1c, and the shadow that was refused as "another table's".
- The server's half of the gossip is [still there](format-5.md).
- The standby's schema (S203, S204), the feed, and reads of the past. Each has a marked test.
- Leads, by reading: a node that is added after a failover has started again may get no row in `tidemark.reigns`, so that `lost-writes` calls its list incomplete for no reason. `findUnreadMarkers` shares one time limit among all nodes.
  After a crash, a good replica may follow the timeline of an old disk that was promoted. O206's walker of raw statements was not tried on the newer syntax of PostgreSQL 16 to 18.
