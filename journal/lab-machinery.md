# The lab's machinery

A fault test is worth only as much as the fault. If the lab leaks one packet through a partition, or loses a commit in its own
failover, then a pass or a failure says nothing about Tidemark. So the lab has tests of its own, most with no Tidemark in them.

All figures are single runs on a shared 32-core machine.

## The link is a proxy

It has to work without root, which rules out `netem`, `nftables` and network namespaces. A TCP proxy is what remains. Each site
gets its own copy of the configuration, in which the other sites' addresses are ports of the proxy.

etcd does not fit that scheme. It derives member and cluster ids from the peer addresses, so all members must be given the same
ones, and one port then serves callers from two sites. The proxy must learn who is calling.

| Option | Verdict |
|---|---|
| Read etcd's `X-Server-From` header | Not built. It stops working under TLS. |
| A source address for each site | Not built. The product would need a setting that only the lab uses. |
| Ask the kernel for the caller's socket, and find the process that holds it | Chosen. It needs no root, and also tells which *node* is calling, which a partition of one node needs. |

Measured at a load average of about 5:

| Asked for | Got |
|---|---|
| 80 ms round trip | p50 81.4 ms, p99 82.1 ms |
| No cap, one connection at 80 ms | 395 MB/s, which is the 16 MiB window |
| 100 MB/s, 10 MB/s | 99.1 MB/s, 9.9 MB/s |

The link only ever errs late, by about 0.7 ms each way. We did not subtract that, because a figure for age should not gain from it.

With 60 node pairs and no load it used half a core and 130 MB. A wrong guess: that most of this was Go's scheduler spinning on 32
cores. With 16 node pairs, `GOMAXPROCS=2` gave 30% of a core against 21% and 22% without. The load average was near 100 then, so
this shows no gain rather than a loss. We left the default.

## A copied slot needs its snapshots

PostgreSQL 15 does not replicate logical slots. The known recipe is to copy the slot's `state` file to the replica, restart it,
and keep advancing the copy. We first read how decoding starts. If transactions were running at the slot's restart position, it
needs the snapshot that the leader saved there, in `pg_logical/snapshots`. Without one it waits for a new consistent point, and
skips what commits before that, with no error.

So the keeper copies those files too. To see whether that matters, we took it out again and ran
`TestALeaderMoveLosesNoCommitAndNoChangeInTheSlot`, which keeps long transactions open through five moves. In one of four runs a
committed row never came through the slot. With the files copied, no run has lost one.

This matters outside the lab too: a failover tool that copies only `state` can open such a gap, if it promotes soon after the copy.

The recipe also says to hold back the consumer's confirms while the copy is made. A tool outside Tidemark cannot do that. The keeper
takes a temporary copy of the slot on the leader instead, and drops it once the replica's feedback protects the catalogs.

## One supervisor

`up` returns while its processes live on. They would fall to pid 1, which in a container often reaps nothing, and PostgreSQL does
not start while its old postmaster is a zombie. So one supervisor is the parent of all, and adopts their orphans. It holds the
claims on the ports too. It restarts nothing, since that would hide a crash.

Process groups are no use for killing a server, because each backend starts a session of its own. The lab walks the tree, freezes
it, and then kills it. It also removes the shared memory that the tree had mapped, which would otherwise stay until a reboot.

## Starting quickly

`initdb` runs once, and each leader is a copy. Copies would share a system identifier, and a server wired to the wrong node could
then pass for its replica. So each copy gets a new identifier in its control file, and `pg_resetwal` writes WAL to match.

| What | Took | Load average before |
|---|---|---|
| 120 servers, with no Tidemark processes | 6.3 s | 3 |
| Killing and restarting 60 of them | 4.4 s | |
| `down` for all of them | 1.3 s | |
| 2 + 2 servers, empty, to the first sync point | 5.0 s | not noted |
| 60 + 60 servers, 2,400 shards of 500 accounts, to the first sync point | 29.8 s | 19 |

## What the tests found in the lab

The list of servers read each node's leader once for every server. During a move it could show a node with no leader at all. The
test of leader moves met that on its second run. The leader is now read once for each node.
