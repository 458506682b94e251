# A fence that is closed by default

2027-01-08

**The problem.** Four safeguards were an operator's job, and only the lab had them all. Each gap had a script that showed it.

| Gap | What happened |
|---|---|
| `tidemark.require_enrolment` was off by default | A deposed primary that was restored from a dump took writes beside the new one, and `status` said healthy. |
| The fence is in the library (N73e) | A primary that started without it, and was cut off, took writes after the failover. |
| Only `doctor` looked at `fsync` and `synchronous_standby_names` | A node with a paused replica acknowledged a commit once the list was empty. |
| `init` asked for no narrow roles, archive or bound on the slot | Other machines logged in as the superuser, and no point from before a handoff could be read (N51). |

## The waiver

[The earlier design](lost-enrolment.md) turned the setting on after `init`, because installing must not stop payments. We turned that round:
it is on, and installing waives it with `ALTER SYSTEM`, which writes into the data directory. An empty disk then has no waiver.

| Who ends the waiver | Verdict |
|---|---|
| `init`, on the leader | `ALTER SYSTEM` does not reach a replica, and a base backup copies the waiver. And `init` can return before the first lease. |
| Each agent, once its server is armed | Not enough: a snapshot from before the first lease has the waiver and is not armed. |
| **Each agent, twice a second, once its server is armed or any sync point exists** | Chosen. `init --wait` does it too, for an agent that is not running. |

The agent writes `on` and does not reset, so a file that says `off` does not come to light. `init` refuses such a file, since it would outlive the disk.

What we had not expected:

- `remove` sets the waiver before it releases a server, and the agent would end it in between. The agent now leaves it while that command is
  connected, and the command sets it again afterwards. A release by hand needs the agent stopped.
- The target of a restore has the library and no enrolment, so it would have refused writes. `restore` waives it, but only if nobody has set it:
  a deposed primary's server must not be opened that way. At first it also took the library out of the database's settings. Five tests that compare
  a restore with its primary then found that difference, so a restore now keeps the settings as they were.

**What is left.** A disk image from between installing and the first lease takes writes until its agent reaches it and has heard from etcd.
The earlier design, once an operator had turned it on, did not have that gap.

## A server without the library

Enrolment names the library in the database's `session_preload_libraries`, which is stored with the data and comes with `pg_dump --create`.

| Option | Verdict |
|---|---|
| Let the late load fail, as it did | It closes N73e, but nobody can log in to read or to mend anything. |
| `default_transaction_read_only` on the database, which the library overrides | Not built. `BEGIN READ WRITE` passes it. |
| A second, tiny library | Not built. It needs packaging of its own, and would still have to ask the first for `tidemark.database`. |
| **The library refuses writes when it is loaded late, or for another database** | Chosen. |

Once a late load succeeds, any role could call one of our C functions, which would read shared memory that is not there. So the late library
refuses to look up its own functions, and its output plugin.

**What is left.** A role's own `session_preload_libraries` hides the database's, and `doctor` fails for that. Background workers and single-user mode
load no such library. A superuser can lift any fence on purpose. The database's list also hides the server's, so it starts as a copy of that.

## Commits that could be lost

A server cannot know that its node has replicas, so its agent tells it, in `tidemark.require_replica`. A column of `tidemark.node` would have needed a commit to change,
which is just what an absent replica prevents. The rule is one more verdict of the fence. Since the fence is asked again after the flush, it also
covers the commits that were waiting when the list was emptied: their clients are cut off. Marks are held meanwhile, or such a commit would be published
and then lost in a leader move. A standby's apply is exempt, and its missing replica shows in `status`.

Single servers of the tests ran with `fsync` off. We added no exemption: they now sync, in memory where there is room. No lab had it off, except that of the tools' tests.

**Cost.** A commit's verdict reads two more variables, and one byte of shared memory if the node has replicas. Each agent keeps one more connection, for at most four small queries
twice a second. Neither was measured.

## The hook `fence`

[No protocol can do without the operator's word](what-no-code-can-mend.md). Take two runs in which the standby's region hears nothing from the other two sites. In one they are
destroyed, and in the other only cut off. The standby sees the same in both, so a forced failover that opens it in the first opens it in the second. There the old primary
hears its own quorum, just as in a third run in which the standby's region was destroyed and it must go on. So both write, unless something reaches the old
primary by a path that the cut does not take. That path is the hook. With it N52 and N58d are closed, since a stopped server's clocks do not matter. Without it they are inherent.

The danger of a hook is that it powers off the true primary. `unfence` would do so if the standby had been promoted by force, so it first asks the standby's servers.
Every command reads the role again just before the hook. A pause after that cannot be excluded, so the hook is told the epoch.

## A report that a pooler sets

A fenced server reported `default_transaction_read_only` as on. PgBouncer 1.26 takes that for the client's choice, and really sets it on the new primary.

| Option | Verdict |
|---|---|
| Ignore that `SET` | It cannot be told from an application's own. |
| Report neither setting | libpq asks then, but asyncpg falls back to `pg_is_in_recovery()`, and would pick a fenced server. |
| **A fenced server reports `in_hot_standby` in its place** | Chosen. Nobody can set it, and libpq still lacks one of the two and asks. |

The price is that `target_session_attrs=primary` now believes a pooler's stale report. Before, it took every fenced server for a primary. This was tested with an imitation of that pooler.

## Login triggers

On PostgreSQL 17 they fired in our own sessions. `event_triggers=off` must be in the startup packet, which version 15 rejects, and the narrow roles may not set it. So the library clears the flag
that has them fire, in our sessions only. An application's login on the standby still fires them, and fails if they write.

## An independent review

| What was tried | Outcome |
|---|---|
| A restore into a standby's server with a new disk and no agent | **Two writers.** The setting was at its default there, so the restore waived it. It now leaves a target fenced that has the address of a configured server, and says so. An address that neither matches nor resolves alike, such as a proxy's, still gets the waiver until the agent ends it. |
| `failover --force` again, after it had finished | **The hook ran again, with no question.** It would stop a standby that has rejoined, or the survivor if `--to` names a dead primary. Neither the hook nor the word is now given once every node has opened. |
| A parallel query on a server that has started without the library | **It failed,** since its workers load the library late too. They now may. |
| `pg_dump --create` into a stock server | **It stops at its `\connect`** (U12b). `PGOPTIONS` gets past it. The setting must travel with a dump to fence it, so this stays. |
| A disk image from before the first lease | Stays. Only something that is written outside the data directory after that lease can close it, and the command line is the one such place that overrides `ALTER SYSTEM`. Reasoned only. |
| A role's own `session_preload_libraries` | Stays (N73e). It takes a superuser's setting that `doctor` fails for, a start without the library, and a partition. |
| Our own readers of `in_hot_standby` | Held, by reading. Our sessions are internal or turn `tidemark.announce_fence` off. |
| An agent against `remove`; a `--force` that is interrupted | Held, by reading. The hook runs before the first change, and again in each run that still has a node to open. |
