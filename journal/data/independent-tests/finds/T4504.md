# T4504: a forced failover promotes an old disk, though the archive has the later sync points (family of T4501)

- **Promise:** B9, H3 (`--accept-loss` skips no catching up), H5, O2; handoff.md ("from its tables or from the archive").
- **Harm:** west opens with 1 of 30 payments that were published and archived. The loss is the disk's whole age. The command does ask for `--accept-loss`, but says wrongly that the old disk's marker is "the last sync point so far", and that no spool goes further. It never mentions the archive, which would lose nothing, and offers no other way.
- **Takes:** the primary's region and the witness are lost, and the standby's machine (server and agent) returns with an old disk. Shown with one node. With only the server's disk old, the spool still reached back, and it held (1 of 1).
- **Cause:** as T4501: `readArchiveIfNeeded` in `role/rebuild/survey.go` skips the archive if a standby server has any marker.
- **Counts:** broken 3 of 3. With its own disk (`CONTROL=1`) held 1 of 1. With the old disk and the witness spared (`CONTROL=witness`) held 1 of 1, with no consent needed.
- **Script:** `T4504-a-forced-failover-promotes-an-old-disk`.
