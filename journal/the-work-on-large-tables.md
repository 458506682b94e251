# The work on large tables, and what became of it

2027-01-05

The commit `b9a495a` holds unfinished work on the speed of chores and of large tables. It failed its own fault tests, so the tree was taken back to `9c55a78`.
Its fixes were then carried over one by one, and its mechanisms were not. `git show b9a495a:journal/README.md` lists their entries, and `second-checksum.md` there
has the design.

## The mechanisms

| Mechanism | What it achieved | What it missed |
|---|---|---|
| Columns without rows, generations, provisional tables, background indexes | During chores a sync point was at most 1.6 s old, where it had been up to 42 s. Adding a column wrote no WAL in proportion to the table. | Payments still waited 0.35 to 2 s in some runs. A provisional table's contents were not proved. |
| Capturing old rows, and large values apart from their rows | An update beside a large value wrote 48 bytes more WAL than stock PostgreSQL. | Tables with no key, `xml`, and most extensions' types. It replaced function pointers for which PostgreSQL has no interface. |
| Applying a large transaction while it runs | A bulk insert or update held sync points for 1.2 to 1.5 s. | Deletes, and rewrites that change values |
| Scans under short snapshots | `pgbench` kept its rate beside a scan. | A scan did not resume after a restart. |
| A resync in place of a copy | With 1% of the rows changed, 0.9% of a table crossed the link. | Nothing bounded its WAL, and a lost schema change still cost a whole copy in 45 of 80 cases. |

On the workload `week` the 99th percentile of a sync point's age was 1,977 ms, where it had been 84 s. The goal was 500 ms. That is one run of four minutes, and every
full run with 20 million rows filled its disk. The chain of commits was specified and not built. Those who wrote the mechanisms ran 727 faults on small tables with no wrong
row or lost write, and nobody has checked them from outside.

## The tests that failed

| What failed | In `9c55a78`? | What became of it |
|---|---|---|
| `TestFailoverDuringMigrations`: "it is swapped, and waits for n0 to open" | Yes | H3 gives that message, and is mended. The test now also catches H1. |
| `TestAReplicasStolenKeyCannotFeedItsLeaderAFalseStream` | The attack works there. The failure was a data race in the test. | Both are mended: [X10](X10-a-replicas-false-stream.md). |
| `forced-failover`, seed 1141681658: `wrong-status` | By reading, yes. Nine runs did not show it. | Mended: `TestALapseThatIsOverIsNotReported`. |
| `TestAMemberMovesToANewAddress`, once: "error validating peerURLs" | Not seen there | Its cause was not found. That work had changed how a member of etcd starts, and those changes are left out. |
| `random-pairs`, seed 1831608697: two members of etcd lose their disks, and `status` does not name `rebuild` | Yes | Mended with F15: `status` names the lost disks. |

## The attacks and faults that were written down and not mended

| What | In `9c55a78`? | What became of it |
|---|---|---|
| The whole machine of a standby's leader can report any digest for its node. | Yes | **Open: U21.** Only `verify --deep` finds it. Binding it needs a node's digest that adds up. |
| A replica's key alters the samples of sequences, or withholds a schema change. | Yes | Mended: [X10](X10-a-replicas-false-stream.md). |
| A replica's key offers a stream that began too late in the log, during a failover. | Yes | Mended since: [X10b](X10b-a-late-stream-in-a-failover.md), with the same trick on a spool with no cut or during a copy. Such a key can still withhold a true sample. |
| A primary's key says that its node takes writes, and so revives a deposed side beside a restored etcd. | There a restored etcd revived it with no key at all | The rule that it abuses came over with F4. It needs a stolen key, a restored etcd and a silent new primary at once. |
| A role with `CREATEROLE` grants itself `pg_execute_server_program`. | Yes | PostgreSQL 15 documents that. Such a role is trusted. |
| A forked primary loses its slot before its twin has tried one stream, and is taken for sound. | Yes | Mended: S10. |
| A restored etcd cannot always be told from a restart, so a few numbers can repeat. | Yes | U13: the coordinators now keep the ledger's end on their disks. |
| Nothing compares the extension's SQL with what a build expects, so a switchover finds out by aborting. | Yes | Mended since: [U22](U22-an-extension-from-another-build.md). |
| One damaged row costs a failover the secured commits since replication met it. | Yes | The failover asks first, and `status` [no longer promises them](U19-status-misled-in-drills.md). |
| An order to found a new etcd that arrives just as a member starts may lose that member's next writes. | By reading, yes | Not carried over. Its test does not fail on this tree, where a member that is alone starts more slowly. |

## The limits that it added

| Limit | In `9c55a78`? | What became of it |
|---|---|---|
| Rows that conflict in a unique index on a function, after `REINDEX` or a new body, hold up a new copy. | Yes, and there they stopped the stream too | The stream and a restore [take them](D25-the-last-rows-that-stopped.md). So does a copy, since [D34b](D34b-conflicting-rows-in-a-copy.md). |
| An extension that stores rows from C, with no query, `COPY` or subscription, escapes the primary's check of rows. | Yes | Narrowed since by [U23](U23-rows-stored-from-c.md) and [U23b](U23b-rows-of-a-background-worker.md). **Open: [U23c](U23c-rows-stored-by-a-hook.md).** |
| A row from before `init` holds up the copy until it is mended. | Yes, and there it was not named | `init` refuses it: [D36](D25-the-last-rows-that-stopped.md). A row that is only too long was left for [D36b](D36b-a-long-row-from-before-init.md). |
| Every server that replays a node's WAL must load the extension. On PostgreSQL 17 a raise of transaction ids may strand a prepared transaction. | No | They came over as the cost of [D17](D17-transaction-ids.md). |
| With the standby down, a long restart of the witness needs `unfence`. A restart is noticed only by the end of its connections. | No | They came over as the cost of F4. |
| A rebuild knows only a bound on the secured watermark, so a failover may ask although it loses nothing. | No: there it did not ask | It came over as the cost of F5. |
| A failover does without a node that joined after the watermark last rose. | No: there it kept nothing | It came over with H8. |
| The log is kept for the archive only within bounds, and beyond them a rejoin asks. | Yes, with no such keeping at all | Narrowed: [U17](U17-the-log-outlasts-the-archives-lag.md). |
| `pg_upgrade` is tested only on a server that is not enrolled. | Yes, and there it failed on any | Narrowed: [U14](U14-pg-upgrade-and-the-workers.md). |
| An extension that updates tables past their access method stops the stream. | No | It belongs to capturing old rows. |
| An unbuilt index stalls sync points, or is not waited for by a switchover. | No | It belongs to background indexes. |
| Provisional tables starve base backups. Tables that are set aside fill the table of locks, and cannot all be read at an earlier D. | No | They belong to generations. |
| The cases in which a large transaction is applied only after its commit, or a resync starts again | No | They belong to those mechanisms. Here every transaction is applied after its commit, and a gap costs a copy. |

## The fixes that were carried over

[X10](X10-a-replicas-false-stream.md), [D17](D17-transaction-ids.md), [D25, D27 and D34 to D37](D25-the-last-rows-that-stopped.md), [X19](X19-watches-that-are-not-read.md),
[U14](U14-pg-upgrade-and-the-workers.md), [U15](U15-a-coordinator-that-is-turned-away.md), [U16](U16-a-standbys-own-role.md), [U17](U17-the-log-outlasts-the-archives-lag.md),
[U18](U18-a-detached-partition-kept-its-parent.md), [U19](U19-status-misled-in-drills.md) and [U20](U20-a-deleted-hold.md). F4, F5, F17, H8, H15, S15, X7, X8 and X18 have entries of their own, and so has
the protection of `tidemark_lease` and `tidemark_peer` from `CREATEROLE`. That work did not mend [A6](A6-equal-rows-hashed-alike.md).

One fix was not carried over: credentials for the archive that reach only one node's objects. Since then every agent also uses objects that all nodes share, for the
chain from a held point and to recognise the archive, so that work's policy would stop it. [U24](U24-credentials-for-each-node.md) has since mended that.

Of its changes to the checks, these came over: the oracle's rules for a report with one exact leg and one in a batch, the
comparison of the stream's definitions with the catalog, the check of a restore's transaction ids, two steadier tests of the witness, and the order in which scenarios start.
The models' new rules came with F4 and F17. The rest judge the mechanisms, or were weaker than what this tree has.
