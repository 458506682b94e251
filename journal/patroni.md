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

## The rules in full, as of format 2

The manual gives only what a user needs of these.

### What happens at a leader move

1. Patroni promotes the synchronous replica. That server starts fenced.
2. Its agent has it admitted in etcd as the node's leader. A server on an older timeline, or with an older disk, is refused.
3. On the primary side it gets a lease: at once after a clean shutdown, and otherwise when the old leader's has run out. An old leader that wakes up gets none.
4. The standby's agent asks the new leader for the stream from its last sync point. The log must hold the very mark that closed it.

With one replica, the node commits nothing until the old leader is back as a replica. With two it need not wait.

### Things to know

- **Patroni copies only half of a slot.** Decoding also needs a saved snapshot, which stays on the leader. Without it PostgreSQL
  skips commits and says nothing. The replica's agent fetches that file. If it was not running, and the slot has not moved on since,
  Tidemark finds the gap and copies the twin again. Other readers of logical slots have no such protection.
- **A replica without the slot** can be promoted safely, but costs a copy of the twin. Before a planned move, check that the
  candidate lists `tidemark` in `pg_replication_slots`.
- **A new replica has the slot before it has the slot's WAL.** A base backup starts at its own checkpoint, and the slot restarts earlier,
  by as much as the standby is behind. The replica's agent fetches those segments from the leader, unless they are larger than 64 MB each.
  Before a planned move, check that `SELECT tidemark.missing_wal()` is empty on the candidate. If it is promoted sooner, no data is lost.
  In the primary cluster its twin is copied again, and `status` says that it `lacks WAL that its slot needs`. In the standby it costs nothing.
- **With no replica, strict mode sets `synchronous_standby_names` to `*`.** Commits then wait for a replica, as they do without
  Tidemark, and `status` says `no_replica`. Tidemark's own stream never counts as one.
  Without strict mode Patroni empties the list, and Tidemark refuses the writes. To run on one server, take the lost one out of `tidemark.yaml` on the leader's machine,
  and turn strict mode off. Put both back once the new replica streams.
- Patroni logs "cannot write: this server is fenced" once when it changes the synchronous replica of a fenced server. It goes on.
- **Never promote a replica that was not synchronous,** except [as below](../docs/operating/patroni.md). If it lacks acknowledged commits,
  Tidemark refuses it (`old_disk`) or stops the stream (`forked`), and leaves the standby as it is.
  `tidemark failover` then gives you the last sync point.

### A leader that wakes

A machine may freeze for longer than Patroni's `ttl`, be replaced, and wake with its Patroni, its server and its agent all believing
that they lead. Once its successor has been admitted in etcd, Tidemark gives that server no lease, whatever Patroni does next. If it
wakes in the second before that, it is still the node's leader and may renew its lease. Its successor has then had none.

| Patroni's store | What it does | Scenario |
|---|---|---|
| `etcd` | It renews the leader's key only if that still names it. So it steps down, is rewound, and the node goes on by itself. | `patroni` |
| `etcd3` | Release 3.0.2 may go by what it remembers, and overwrite the key. The rightful leader then steps down, and is rewound to the old one. | `patroni-usurps` |

In the second case the node takes no writes, sync points stop, and the old leader's agent says `deposed`. Patroni will not mend this,
and it refuses `patronictl switchover`: the old leader cannot name a synchronous replica while Patroni's `/sync` key is its successor's.

### Giving the node back

These steps are for a node with **one** replica. The rightful leader could commit nothing alone, so the old leader has every
acknowledged write, and a rewind or a base backup from it loses none. Leave the old leader running throughout.

1. Make the rightful leader a true replica of the old one. The `deposed` message gives both timelines. Judge streaming by
   `pg_stat_replication` on the old leader: `pg_stat_wal_receiver` says `streaming` for a moment even when it cannot.

   | What you see | Why | Do |
   |---|---|---|
   | The old leader's timeline is the lower, and the rightful leader streams from it. | Patroni has rewound it. | Nothing. |
   | It is the lower, and the rightful leader does not stream once `pg_rewind` has ended. | It was deposed before its first checkpoint, and PostgreSQL 15's `pg_rewind` then sees nothing to do. Or the rewind failed. | `patronictl reinit --force CLUSTER RIGHTFUL` |
   | The timelines have the same number, whether it streams or not. | Patroni restarted the old leader and promoted it again. Two histories now share a number, and nothing rewinds either. | The same. |

2. Wait until the rightful leader streams, and lists `tidemark` in `pg_replication_slots`. Without the slot its twin is copied again.
3. Wait until `SELECT tidemark.missing_wal()` is empty there. After a `reinit` its agent has to fetch the slot's WAL first.
4. Run `patronictl failover --candidate RIGHTFUL CLUSTER`. Do not give `--leader`, which makes it a switchover. If Patroni declines
   because the replica lags, ask again.

The candidate need not be synchronous here, because the old leader has acknowledged nothing since it was replaced.

With two replicas the rightful leader could commit, and Patroni's rewind would destroy those commits. Do not take these steps. That is
an [old disk](../docs/operating/fleet.md#old-and-empty-disks) on every server of the node, and takes a `tidemark failover`. None of them gets a lease.
