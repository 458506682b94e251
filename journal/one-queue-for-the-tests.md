# One queue for the tests

**The problem.** The suite took 25 to 50 minutes. Each lab reserved three cores, so ten ran at once. Three phases ran in a row. Hundreds of tests on single servers took no turn at all.

| Option | Verdict |
|---|---|
| Keep `go test ./...`, and give each lab one core | It cannot start the longest first, and a package's sequential tests wait behind each other for turns. |
| A server of tokens that tests ask | The same chain of sequential tests. |
| A process for each test, in one queue | Chosen. |

A subtest that needs a lab is not known until its parent runs. Listing them in a file would let a new one be dropped. So the subtest skips itself and says so, and the runner queues it. A job fails unless its own name is reported as passed or skipped.

**Wrong guesses.**
- That a lab uses one core. Measured with all its servers, a scenario uses 1.3 to 2.9. The first run gave every test one core and started thirty scenarios at once. Beside other work the load passed 1,000.
  So each job's CPU is now measured, through a subreaper, and none starts while over three threads for each core want to run.
- That overload only stretches a run. A lab's load and timers go by the clock, so a starved lab uses more CPU in all: about 180 s for a scenario against 140.
- That the Go programs waste CPU by spinning on 32 cores. With `GOMAXPROCS` at 32, 4 and 2, one scenario took 420, 428 and 402 s of CPU. That run had hung on a bug, so it measured an idle lab.

**The result.** 1,294 tests took 18 min 13 s on 32 cores that up to four other labs shared, and 424 minutes of CPU. That is 13 minutes of all cores, so the goal of 15 leaves little room.

**What it found.** A test needed `pg_partman`, which `make test` did not install. The race detector, which now sees the agents in three scenarios, found nothing in them.

**What it costs.** Labs are kept in memory unless the test's name speaks of a disk or a spool, so most no longer wait for a real sync. A test that has no line in `costs.txt` starts early and is charged 1.5 cores.

**Labs that start together.** Two runs each had one failure at a load of 266 and 393. We then sampled `/proc/stat` during a run, and found three causes of such a load.
- `costs.txt` was stale. The tests that it listed took 599 minutes of CPU, and it said 424.
- A lab's load shows some seconds after its start. The runner filled all of its cores at once, and 30 s later 280 threads wanted to run, with other work on the machine. Tests of one length also came to their last `verify --deep` together.
- The host of the virtual machine took up to 32% of the cores' time, and at other moments none. No list of costs can foresee that.

So the costs were measured anew, and each job now gets a head start of up to 6 s before the next. That lets the look at the crowding act. No test's limit, timing, workload or seed was changed.

Not tried: copying one `initdb` for all single servers, which looks like the next largest saving.
