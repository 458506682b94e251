# Format 4, and one former release at a time

2027-01-10.

**The problem.** 62775a52 is released, as format 3, and the next fixes need new SQL and new fields. Its code asked "is format 3 in force?" in 21 places in Go and 7 in C, and a
separate drain drove the running programs of format 1. A third state in each of those places would have made six mixtures of releases, of which the tests could visit one or two.

## How formats 1 and 2 reach format 4

| Option | Verdict |
|---|---|
| Keep running beside formats 1, 2 and 3 | Every predicate needs a number, and each later fix three branches. Two bugs had come from the old branches already (T4303, T6201). |
| Stop everything, and chain the update scripts from 1.0 or 2.0 | No old program runs beside a new one. But the drain of format 1 stays, and the library must keep each C symbol that any old script names, since `CREATE FUNCTION` looks it up. Format 2 would lose its upgrade without a stop. |
| **Pass through 62775a52** | Chosen. Its code is released and tested, and today's code knows one former format. The price is a second round of restarts for those who skipped a release. |

Only the last was built. The raise deleted 1,640 lines and added 336, tests included. A deployment of format 1 or 2 is refused with the name of the release to use.

What stays, and why:

- The barriers that **stop** the programs of format 1, which look for no version. They are a member of the role record and two empty folders.
- Every reader of what an old release has stored: archives, proofs, spools, outlines, and role records that began under format 2.
- Two checks in the library for columns that version 1.0 lacks. A server that loads the library too early should get as far as the clear refusal.
- An agent still says that it stores proposals, since the coordinators of format 3 ask.

## Three things that a change of constants would have broken

These were found by reading, before any test ran.

- A role record's version counts an upgrade as one change, and servers store that count. With "upgraded" moved to format 4, a record of format 3 would have lost one, and so have seemed older than
  what its own servers had pinned. Each format from 3 on now adds one.
- The reader of the role record left its `Format` at 0 for the former format. A record of format 3 would then have been pinned without one, and a `rebuild` by 62775a52 would have made it format 2.
- One C caller used "is updated" also for "the extension exists". It now asks `tm_catalog_usable`.

## Versions

The programs and packages were named by `git describe`, and the changelog by format. The number is now one constant, `release.Version`. The packages take it from `--version`, and a test compares the changelog.
A tag was the other option. It gives nothing to a build from an archive of the source, and the history has none. The cost is that two builds between releases have the same number. The lab still records its commit with each measurement.

## The tests

| Before | Now |
|---|---|
| Most labs tested format 1's drain, its refusals and the changelog's repairs | Two tests take formats 1 and 2 through 62775a52, and hold the result to all of the old checks. Tests of only that release's frozen code are gone. |
| Only the upgrade from format 1 was killed at each step | The rolling upgrade is, at more than 25 steps |
| The load ended after 20 s, long before `tidemark upgrade` | It runs through all steps but the lab's way back, and both of its records are reconciled |
| No test of the way back, or of a disk from before a rolling upgrade | One test each |

The first form of the test of format 2 had two faults of its own. It expected the state folder to stay the same byte for byte, although any process may note etcd's revision in `etcd-receipt`, as all releases since format 2 do alike.
And it forgot that the old agent stops at a new library, and must be started again. The runbook now says so.

An independent review found that no test made the rehearsal refuse any more, and [B102](bugs/B102-an-archive-names-a-dropped-table.md). One test now covers both. It also found that a refusal cut its list at 600 characters without saying so.
