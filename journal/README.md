# The journal

One file for each design decision: what the problem was and how we knew, what we tried, with its numbers, and why we chose as
we did. Wrong guesses stay in. An option that was only reasoned about says so.

The entries are records of their day. [docs/architecture.md](../docs/architecture.md) says how things stand now.

## The path of a change

- [The commit path](commit-path.md)
- [Never hanging the primary](never-hanging-the-primary.md)
- [Staying out of publications](staying-out-of-publications.md)
- [Three holes in what a reply promises](what-a-reply-promises.md)
- [Misuse of the protocol across nodes](misusing-the-protocol.md)
- [The output plugin](output-plugin.md)
- [Messages that nobody else can write or read](messages-without-a-database.md)
- [Where rows are encoded and hashed](decoding-ceiling.md)
- [What Tidemark costs the primary](cost-to-the-primary.md)
- [What the two sides hash and compare](what-is-compared.md)
- [Applying rows below the executor](applying-rows.md)
- [One gate for an application's code](one-gate.md)
- [Refusing a row before it commits](refusing-rows.md)
- [Set-based SQL against applying in the extension](sql-apply.md)
- [The barrier and the interval](barrier-and-interval.md)
- [The marker's commit point](marker-commit-point.md)
- [One way to recover](one-way-to-recover.md)
- [Keeping the spool, and a failover with two fences](keeping-the-spool.md)
- [Bounded memory](bounded-memory.md)
- [Replicating schema changes](schema-changes.md)
- [A statement replicates, or is refused](known-statements.md)
- [Unlogged tables, materialized views and large objects](local-contents.md)
- [Changes to roles from another database](roles-from-elsewhere.md)
- [A way past a statement that fails](replacing-a-statement.md)
- [Orders that the two sides do not share](index-order.md)
- [Changes that leave no rows in the log](changes-that-leave-no-rows.md)
- [The first copy](first-copy.md)
- [Copying everything that the stream carries](copying-every-object.md)
- [A slot that skips commits](copied-slots.md)

## The path of a handoff

- [Leases](leases.md)
- [Switchover, failover and rejoin](handoff.md)
- [A lost primary, or a cut link](lost-or-cut.md)
- [Failing over to an earlier point, and never wiping the only copy](forks.md)
- [An etcd member that has forgotten](forgetful-members.md)
- [An etcd that is lost, and a failover with no quorum](rebuilding-etcd.md)
- [A fence that outlives the database](lost-enrolment.md)
- [What real Patroni showed](patroni.md)
- [Moving shards and retiring nodes](resharding.md)

## Auditing

- [Reading a table at D](reading-the-past.md)
- [Verifying stored rows](deep-verification.md)
- [Comparing schemas and roles](comparing-schemas.md)
- [The archive](archive.md)
- [Restoring without replaying](restoring.md)

## Operating

- [Naming the laggard](naming-the-laggard.md)
- [A status that does not guess](status-does-not-guess.md)
- [Who reports the verdict](who-reports-the-verdict.md)
- [Who may do what](who-may-do-what.md)
- [One stolen machine is not the whole fleet](one-stolen-machine.md)
- [Which clock to believe](agreed-time.md)
- [Checks that passed on what was not there](checks-that-passed.md)
- [PostgreSQL 16 to 18, and what they showed of 15](newer-versions.md)

## Measuring, and growing

- [Measuring age](benchmark.md)
- [The first benchmark measured its own observer](following-the-ledger.md)
- [The baseline](baseline.md)
- [The tail of age, and the cost of being idle](tail-of-age.md)
- [Workloads that are not ours](other-workloads.md)
- [One coordinator for 500 pairs](many-nodes.md)
- [What 60 nodes showed that 4 did not](full-size.md)

## Testing

- [An oracle that can be trusted](oracle.md)
- [PostgreSQL's own suites as workloads](postgresql-suites.md)
- [Migrations amid the random faults](migrations-amid-faults.md)
- [Faults in pairs, and an operator who knows nothing](faults-in-pairs.md)
- [Judging machines that really fail](real-faults.md)
- [A suite of real tools](real-tools.md)
- [Extensions that the suite lacked](unfamiliar-extensions.md)
- [The lab's machinery](lab-machinery.md)
- [Running every test at once](the-whole-suite.md)
