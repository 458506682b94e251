# Draining by tasks

2027-01-10

**The problem.** A backlog drained at 0.8 to 1.0 of the speed of physical streaming, and the goal is 1.5. One goroutine folded every row, and all lanes were joined after each chunk. So in an earlier trial more lanes gained nothing by themselves, and tasks 3 to 14%, but both together 19 to 27%.

**The benchmark flattered us.** It stopped only the standby's agent, so that node's partner received the backlog meanwhile. It now stops both agents, and the drain includes decoding and the link, as physical streaming's does. Older figures are not comparable.

**What was built.** A chunk is cut into tasks by table. Each folds its own tables, hashes them, waits only for their tasks of the chunk before, and takes any free lane. Two chunks are applied while a third is read.
The trial kept the old path for lookup tables, reader tables and schema changes. Here there is one path: such a chunk waits for all tasks before it, and the next for all of its. The trial also ran a table's next task after the one before had failed.

**Lanes.** Each is a reserved connection, and a batch that failed for want of one would fail again. A default of eight would have made every existing server fail `doctor` until its next restart. So without `agent.apply_workers` the agent takes four, and up to four more
if the server reserves them, beyond three for administrators. The guide now reserves enough.

**Not measured.** One attempt on 32 cores, with a backlog of 700,000, gave nothing: the host was contended, and all six runs passed the 75 s that we had allowed each. So the goal of 1.5 is open. The earlier trial of the same design reached 1.19 on eight cores, without decoding. By arithmetic, 22 µs a transfer in the lanes bounds four at 180,000 a second and eight at 360,000,
and the one goroutine that reads at about 300,000. Lanes still idle while a batch's first chunk is read, and while its last tasks end. The commands are `bench --size local --drain --backlog 2000000`, with and without `--peer physical`.

**The cost.** One more chunk in memory, of at most 8 MiB, and up to four more backends.

## Not built

| Idea | Why not |
|---|---|
| **Let the standby's slot rest while the node is behind** | It saves nothing. The slot must pass that log later, at the same 2 to 3 µs a transfer. If a failover comes first, the new primary's decoder reads it all before its first change, and the WAL stays until then. A drain would look faster only because the work falls after its end. |
| **Keep the primary's compressed frames in `tidemark.commits` and the archive** | A frame is not a batch's commits. It may hold commits on both sides of the batch's end, rows that a savepoint took back, and the secrets of schema changes, which auditors must not get. The format of commits is public, and an independent verifier reads it. And in a segment the commits follow their deltas, and take a quarter of the room for that reason. It would be a new format for readers, for at most 11 to 19 µs a transfer, most of which is off the drain's path. |
