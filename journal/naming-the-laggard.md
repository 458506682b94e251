# Naming the laggard

**The problem.** One shard out of 2,400 can stop every sync point. An operator needs its name within seconds, and often the node
that could tell is the one that is down.

**The obvious answer is wrong.** "The node that has applied least" names nobody: the barrier makes every node stop at the same target.
"The node that has received least" is right at first, and then blames the innocent, because their spools fill while they wait. So a
node is blamed only if it is down, has not received what it has room for, or is still inside a batch. This came from reading the
barrier, not from a failure. A property test now spoils random nodes of 60 in 15 ways, and requires exactly those to be named.

**Who knows?** Three places were considered, and only the last was built.

- The coordinator, from the barrier's reports. It knows who is late but not why, and nothing when it is the fault.
- etcd, with agents writing their state there. That is more writes to the store that leases depend on, and blind without a quorum.
- The caller asks everyone at once, with one deadline, and treats silence as an answer. A pure function judges the result. The
  command, the console and the coordinators' metrics call that same function.

A dead node's shards are named by its twin. Without etcd, the role record is the newest that any process has heard.

**Measured,** on a busy machine (load average near 40), with 2 nodes and TLS: `status` took 0.22 s when all answered, and 1.53 s when
nothing did. The deadline was a fixed 1.5 s.

**What the first run at 60 nodes showed.** With 120 servers on a machine at a load average of 300 to 400, the console, whose
connections were open, named the one locked shard. Two of three fresh `status` commands did not: they took 3.5 and 4.2 s, and reported
most of a working fleet as down. The command itself had been starved, while it made 127 TLS connections against a fixed deadline; one
run spent 27 s of CPU on 32 threads. Now it uses at most four threads, counts its deadline in ticks that it was awake for, and goes on
while answers are still arriving. That has not yet been measured again at this size.

**From node to shard.** Batches are per node, so there is no lag per shard to report. A shard is named only on evidence: the lock
that apply waits for, the locks of a prepared transaction, a divergence, or 40% of a slow batch. A slow index function in one quiet
shard gives none of these, and only its node is named.

**A wrong guess.** The console first shaded shards by their present rate of changes. In a stall every rate is zero, so the map went
blank just when it was needed. It now keeps the last rates from before the stall, and says so.
