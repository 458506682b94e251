# X201: a replica took an old disk's log from the WAL archive, over its only copy

State: mended. Harm: loses data. Mechanism: disks, partners and leaders.

2027-01-10. Found by an independent test that a model ran, after reading `xlogrecovery.c`. It is [B401](B401-a-replica-follows-an-old-disk.md) by another door, and is mended once the replica has loaded this release's library.

**How it showed.** A node archives its WAL, and its replica has a `restore_command`, as backup tools set it. The leader acknowledges 100 rows, and comes back with a disk from just before. The replica refuses its stream.
The old disk then archives the open segment, at its shutdown or at `archive_timeout`. The replica logs `restored log file`, its promotion ends in a PANIC, and after a restart it is promoted with none of the rows.

**The cause.** Only the WAL receiver was guarded. PostgreSQL asks the archive before `pg_wal`, at each start and after each failed stream, and renames what it gets over the replica's file.

**The mend** is `extension/src/node/archived.c`. If a fetched segment first differs from the replica's own within a whole, valid record of the replica, it is thrown away.

| Option | Verdict |
|---|---|
| Refuse a `restore_command` on an enrolled replica | Most fleets have one, and a replica that has fallen behind needs it. |
| An old disk does not archive | It archives before anybody knows that it is old. |
| Never fetch a segment that the replica has begun | That is just the one that it needs after an outage. |
| Wrap the command, and compare in a program of ours | The cleanest veto. But the agent may be in another container, so it needs one more program in every build of the extension. And Patroni compares the setting with its own. |
| Wrap the command so that it moves the file aside, and install that from a hook | It changes the path of every restored segment, for the sake of a rare one. |
| **Compare when PostgreSQL logs `restored log file`, and hand it the replica's own file to rename** | Chosen. Nothing changes unless the logs differ. The message is the same in 15 to 18, and the tests fail if it changes. |

The hook cannot stop the rename, and PostgreSQL unlinks the old file first. A crash just then would lose the segment, so it gets a second name, `NAME.kept`, from which the next start brings it back.

**The cost.** A restored segment costs one read of a page header. One that the replica had begun is also compared, and its records are read if it differs, as the last one always does.
With a `restore_command`, a `log_min_messages` of `fatal` or `panic` counts as `log`, since the hook would not be called. A refused segment is fetched again at each retry, as a refused stream is.

**The tests** are in `extension/tests/archived_test.go`. Without the mend the replica was promoted with the old disk's rows. Two more see that the rest of its own log, and a torn record, are still taken from the archive.
