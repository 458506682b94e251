# What real Patroni showed

The lab's own leader moves passed at once, in all three ways and on both sides. So did Patroni's planned moves. Its first `kill -9`
hung for good.

The fence tells drivers that a server is read-only, so that `target_session_attrs=read-write` finds the primary. Patroni 3.0 adds
that same attribute when it connects to rewind an old leader. The new leader could get no lease without its replica, and the replica
could not be rewound from a server without a lease. On the standby side, which is always fenced, no rewind would ever have worked.
Our stand-in calls `pg_rewind` without the attribute, so it could not show this.

| Option | Verdict |
|---|---|
| Give Patroni's roles `tidemark.internal` | They could then write past the fence. |
| Never announce the fence to superusers | An application that connects as one would stop finding the primary. |
| Go by `application_name` | `pg_rewind` sends none. |
| **A setting that changes only what is announced, set on those roles** | Chosen. It is one more step for the operator, which `doctor` checks. |

**The second hang.** With that mended, the same fault hung again. Strict mode sets `synchronous_standby_names` to `*` until it has a
replica, and Patroni restarts the replica once to copy the slot. In that moment our own stream became the synchronous standby. The
plugin then waited for the replica to have a mark, which meant for itself. Its wait reloads the settings but not the sender's
priority, so it kept the place even after Patroni had named the real one. We had reasoned that `*` was harmless, because no lease is
granted under it and we confirm only what is already durable. That was true of safety only. The wait now gives the place up.

**The third hang was Patroni's.** A leader was frozen with its Patroni, replaced, and woken. Patroni 3.0.2 then wrote the leader's key
in etcd with no comparison, and the new leader demoted itself. Tidemark refused the old server a lease, and the node stayed down.
For a while the scenario ended the frozen Patroni instead of waking it, which hid the case and did not settle it.

Patroni's source shows that only its `etcd3` store writes without comparing. `patroni` now uses the older `etcd` store and wakes all
three processes again, and the node mends itself. `patroni-usurps` keeps `etcd3`. There the woken Patroni won its race with its own
watch in 2 of 4 pauses. Its server never took a write, and one `patronictl switchover` brought the node back with no copy.

**That remedy was wrong.** Once the scenario woke the old leader only after its successor's admission, a run of the whole suite hung for
five minutes. We delayed Patroni's watch by hand, so that the woken one always wins, and it hung in 2 of 2 runs. The successor had
written Patroni's `/sync` key, and a leader that finds another's name there never names a synchronous replica. So no switchover is
possible. `patronictl failover` is. Patroni's source suggested two more states, and we forced each in the same way:

| Forced by | State | What we learnt |
|---|---|---|
| Holding back the successor's first checkpoint | `pg_rewind` finds "the same timeline" and does nothing. | The WAL receiver still says `streaming` for a moment. Our first remedy believed it, and could have stopped the old leader amid a rewind. It now asks the sender. |
| One timeout of the woken Patroni's renewal | It demotes its server, takes the key, and promotes it to the successor's timeline number. | Tidemark refused it. Only `reinit` makes the successor its replica. |

Our second remedy hung in both, after `reinit`. Patroni copied the slot, but a base backup lacks the WAL from before itself, and the slot
had stood still. Tidemark then asks for the missing segment for ever, where it should copy the twin again. The remedy then
copied the segments by hand; [the agent does so now](copied-slots.md#a-slot-without-its-wal). The forcing was done with a wrapper around Patroni that is not in the lab, so the suite meets these states only by chance.

`doctor` cannot read Patroni's file, so it takes for the rewind user any role that was granted what `pg_rewind` needs. Only that user
needs the setting. We had also asked it of the replication user, but Patroni adds the attribute to that one only in a standby cluster.
