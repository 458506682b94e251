# When two members of etcd had lost their disks, status did not advise a rebuild

2027-01-05

Two members lost their disks 2 s apart, so no quorum was left to take either in again. Writes stopped for good, and `status` said only `no_quorum`.

Both members knew, and logged it. But they gave callers the same answer as any member that is starting.

A member with an old or empty disk now says so, and `status` names `tidemark rebuild` once half of the members do.

`TestMembersThatHaveLostTheirDisksSaySo` and a drill in `internal/operate/status` show it. It costs nothing.
