# An independent check of format 4

2027-01-10. A model that wrote none of the code tested a part of this release against the docs. It found one way to commit half a transaction, and no lost write.

## What reading found

It read the changes to `postgres_fdw`, output plugins, the Go package, subscriptions, the pooler's recipe, `search_path`, invalid indexes, `init`'s refusals, redaction, page checksums and seeds.
It tried about 30 suspicions on labs, most of them about `postgres_fdw` and `search_path`. Three were bugs, and are mended:
[B900](bugs/B900-a-missing-schema-stopped-parallel-queries.md), [B901](bugs/B901-a-deferred-trigger-behind-a-foreign-write.md) and [B902](bugs/B902-a-copys-conflict-showed-its-key.md). The first two came with this release's fixes.

**Only read:** the output plugins, the Go package, subscriptions, the recipe, invalid indexes and `init`'s refusals. One needless refusal is suspected: maintenance on the standby watches the invalid indexes of all tables,
so it may fail if the agent finishes a concurrent build on another.

## The record of clients under faults

A checker derived from `test/outside` recorded two loads, and judged the record by the promises. It gained congestion, slow syncs, and two rules: a plain read on the primary lacks no earlier commit, and no server shows a lost write.
Each run had two nodes, on two or three cores of a busy machine.

| Seed | Faults | Commits of the first load | Result |
|---|---|---|---|
| 1 | Two failovers, a paused server | 7,400 | Held. It ran without the two new rules, as did the next. |
| 2, with replicas | A leader's move, an empty disk, a cut | 3,574 | Held |
| 11 | Old disks, congestion, slow syncs, a cut, four handoffs | 30,095 | See below |
| 12, with replicas | A leader's move, congestion, a failover, an old disk, kills, pauses | 6,350 | Held |
| 13 | Flapping, a cut, a pause, a failover | 5,597 | Held |
| 21, with the new library on catalog 3.0 | An empty and an old disk, kills, three handoffs | 6,076 | Held |
| 22, with 62775a52's library and half of its agents | A failover, a switchover, restarts | 2,116 | Seven plain reads showed a lost write. That is 62775a52's L1, which the new library mends, and shows that the new rule can fail. |

Seed 11 found [B205](bugs/B205-a-rejoin-beside-a-waiting-part-gave-wrong-advice.md): after an old disk, `rejoin` waited out its deadline and gave wrong advice. The first try stuck there, and was ended. The checker's operator then learnt to follow the error's detail, and the seed was played again.
Twice it took over the allowed 100 s to recover, of which that wait was 60 s. It also met the refusal of an instant beside a copy (Y5b). Two complaints of a short report were the checker's mistake, since the command had named that node as incomplete.

This is far from twenty seeds. It ran on commits before the last fixes, and moved no clock and harmed no disk of etcd's.

## Tests that were changed

- The test of a standby's other consumers expected what T8101 now forbids. Its successor is as strict. So is the Go package's test of a call on the old primary.
- Four tests of damage on the primary now run without page checksums, as they did before. Three were tried with them: two pass, and one fails only where it reads the damaged row.
- The two races that were taken out of tests cost no assertion.
- The tests of random migrations now consent to short gaps. The refusal was right, but they no longer notice a needless one for such a schema. Only the first sequence that a refusal names is looked at.

## Seeds

Two runs of one commit drew the same seed, also in another folder and with other docs. What still varies:

- A stray file in the tree, such as a log, changes the hash, and so every seed. That was shown.
- By reading: transfers' ids and the documents drawn from them, the link's losses, SQL's `random()`, and `rapid` outside the runner. Random migrations depend on timing, so their record of statements repeats a failure, and their seed may not.
- About twenty tests keep fixed seeds, and so never draw anew.
