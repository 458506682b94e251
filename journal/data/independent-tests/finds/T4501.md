# T4501: a rebuild takes an old disk's last marker for the ledger's head

**In the repository this bug is T4506: the id T4501 is taken by an older one.**

- **Promise:** S17, O2, P11.2 (an old disk is caught up or refused before it answers); B5, S7, H16 (every source lists the same sync points; a lost etcd costs only time).
- **Harm:** after the rebuild, a plain read on the standby gives 1 payment of 30 that were published and archived, with no error, until the node has caught up. The ledger calls 700 to 1,700 archived sync points "skipped", and its chain goes on from before them. `proof --point N` for one of them then fails with `archive_damaged` ("its sync point is not the ledger's"; tried once), under a healthy status. `restore`, `hold`, `archive check` and the feed still work.
- **Takes:** etcd is lost, and the standby's server has a disk that is 15 s old. Shown with one node; by reading, a larger fleet needs old disks on all its standby servers, as after a restore of that region from backups. The archive, the coordinators and all agents keep their disks. The manual's assumption ("the disks of etcd and of the standby do not all go back to one instant") is close, but here the head is at hand: an *empty* disk in the same place loses nothing.
- **Cause:** `readArchiveIfNeeded` (`role/rebuild/survey.go`) opens the archive only if no standby server has any marker. `ledger` (`plan.go`) takes from coordinators only what continues the servers' chain with no hole. The agents' and coordinators' later heads are read, but neither raise the head nor stop the rebuild.
- **Suggested rule:** always read the archive's newest marker; refuse, or say so, if a process has overheard a later head than the one chosen.
- **Counts:** broken 3 of 3 (one by a first draft). With an empty disk (`CONTROL=1`) held 1 of 1.
- **Script:** `T4501-a-rebuild-takes-an-old-disks-ledger`.
