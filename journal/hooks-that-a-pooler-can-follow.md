# Hooks that a pooler can follow

**The problem.** A PgBouncer that points at one host never followed a handoff, and every client of a switchover got SQLSTATE 25006.

## Who runs a hook

| Option | Why not, or why |
|---|---|
| Only the command | A killed command leaves the pooler paused, and an automatic failover has no command. |
| Every driver | Five runs at once in the smallest deployment. |
| Only the elected coordinator | The operator sees no output, and a region that cannot reach the pooler fails for ever. |
| A claim in etcd, renewed twice a second | Chosen. The others take over after 3 s of silence by their own clocks. After a failure they take turns. |

A claim costs a round trip to etcd, which would lie inside the clients' pause. So it is made while the hook is not ready yet, and the seal does not wait for the record of `before_seal`'s success.

`after_open` is owed by the epoch, and not by a handoff's record. That one rule covers an abort, a failover that replaces a switchover, and a rebuild of etcd between the two hooks.
A separate hook for an abort would have missed the last. If it waited for every node, one node that never opens would keep all clients from the new primary, so it waits 2 s for stragglers, or 15 s in a switchover.

A command whose `after_open` fails exits 0. A script that repeats a failed `switchover` without `--to` would otherwise swap the clusters back.

## The recipe

- **`PAUSE` for the whole pooler deadlocks** with a transaction that has one node open and asks for the next. Pausing the databases in turn works for clients that visit nodes in that order. For others each try is cut off after 0.3 s.
  The Go package's `Transact` begins on all nodes at once, and tries again after a refusal anyway, so `insist=yes` lets the switchover go on.
- **Wrong guess: that pausing each database is enough.** The first test gave clients "server login has been failing", and a pause of 15.4 s. PgBouncer 1.18 closes a connection that is logging in to a paused database, and counts that as a failed login.
  `min_pool_size`, or a new client after a reload, starts such logins even during the pause. The script now stops the pools from growing first, and ends in the whole pooler's pause, under which none starts.
- **A failover needs `KILL`.** Connections to a frozen region keep their places in the pool.
- The order of late runs is one number in a file, twice the epoch plus one for `follow`, under a lock.

**Measured** with a round trip of 80 ms, on a machine at a load of 220: no client got an error, and the longest transaction took 1.3 s. Of that, 1.0 s lay between the seal and the last node's opening.

## An independent review

**A hook outlived a driver that was killed,** and nobody kept its time limit then. One that hung would have held the recipe's lock against every later run. The scenario `hooks` showed it by passing
after 661 s, since it waited for the output of a `sleep 600`. A small shell now leads the hook's process group, and kills the group when its pipe from the driver closes. `Pdeathsig` would have reached only the hook's own shell.
What a hook has started on another machine, as through `ssh`, is still its own business.
