# When two members of etcd had lost their disks, status did not advise a rebuild

2027-01-05

Two members lost their disks 2 s apart, so no quorum was left to take either in again. Writes stopped for good, and `status` said only `no_quorum`.

Both members knew, and logged it. But they gave callers the same answer as any member that is starting.

A member with an old or empty disk now says so, and `status` names `tidemark rebuild` once half of the members do.

`TestMembersThatHaveLostTheirDisksSaySo` and a drill in `internal/operate/status` show it. It costs nothing.

A later run of `random-pairs` (seed 7206) found a gap in this. The first member had already been added again, as a learner, when the second lost its disk. It had files by then, and so did not
say that its disk was lost. It now says so until it serves. We repeated that order of faults by hand, before and after; it depends on a race, so only `random-pairs` covers it.
