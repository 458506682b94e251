# Unknown is never "no": leases, partners and the fence

2027-01-09

These are the places in `internal/lease`, `internal/partner` and the fence where a silence, a failure or a zero let the work go on.

| Place | What was unknown | Now |
|---|---|---|
| `FormerPrimaryLacks` | The partner is silent, or has forgotten | Waits, or asks (T1006) |
| `requireAllHeard` | What a promoted server lacks | The partner is asked, and must still have its notes (T101, T107) |
| `partner.Recall` | The partner has left the configuration | It counts as having lost its notes |
| `doubtOfPartners` | etcd has no edition of the partner's notes | The partner must at least have a file for the node |
| `doubtWithoutRecord` | Who heard of a node with replicas, after a rebuild | Every candidate must answer, as for other nodes |
| `lacksReplicated` | What a replica has received and not replayed | Waits (T105) |
| `tm_started_whole` | Whether a recovery ran before this start | Only the life's own record, or the machine's memory, vouches (T1005) |
| `tm_replicated_lsn` | Who confirmed a commit | Only a true replica counts (T103) |
| `tm_hear_partners_clock` | What happened between two connections | The clock is in doubt (T2401) |
| `notebook` | Whether a note reached the disk | No answer until it has (K5b) |
| `confirm_drawn_values` | Whether a cancelled wait reached the replica | The client is cut off |
| `options.fence` | Whether the other side is down | Refused without the hook (N52) |
| `note_end_of_waiver` | The file could not be made | `init` and `doctor` fail (T1011) |
| `lostWithout` | The files lack the library | `init` and `doctor` fail (T2204) |

These go on, for a reason.

| Place | Why |
|---|---|
| `listen`, with no partner | Each reply waits for a renewal, which records its position in etcd. |
| `lacksHeard`, for a note with a wrong signature | No disk of this node wrote it. |
| `recall`, with no transport | The caller only forecasts. The server's agent asks again. |
| `doubtOfPartners`, for a silent candidate that etcd does not name | etcd names a partner before it can hear of anything. That does not hold for an etcd that was restored unnoticed. |
| `FormerPrimaryLacks`, for a silent replica | The partner has heard of every acknowledged commit. |
| `requireNotStale`, for a silent server | The candidate is followed by a replica, or is the one that its leader went on without. |
| `askStandby`, `anotherNodeWrites`, `KeepVigil` | A silence confirms nothing, so no lease follows from it. |

These go on though they may be wrong, because waiting would have no end.

| Place | What remains |
|---|---|
| `tm_find_end_of_last_life`, if the log is gone | It takes a lost slot, a short disk and a start that noted no life. |
| `requireFence`, for a server that does not say | N73e |
| `members.answerAs`, for a silent server | See T1010 |
