# Files that could be lost, and objects that could be replaced

**Files.** Replacing a file in one step was written by hand five times. The report of unapplied changes was renamed with no sync at all, and the report of lost
writes and the keys with no sync of their folder. `internal/durable` now does it, on `renameio`. That library and `atomicwriter` both leave out the folder's sync, so it is added there.
No test can cut the power, so the test reads the system calls.

**S3.** An object of over 16 MiB goes up in parts, and the client library leaves `If-None-Match` out of the request that joins them. The test replaced an object of 18 MiB.

| Option | Verdict |
|---|---|
| Never use parts | It caps an object at 5 GiB, and a failure repeats the whole upload. |
| Look before writing | Two writers can both find nothing. |
| Drive the parts by hand | About sixty lines that the library already has. |
| Add the header in the HTTP transport | Chosen. Only `x-amz-` headers must be signed. |

The lab's store ignored the condition on that request, so it was taught to honour it. Since that proves little, the same test was also run against SeaweedFS 4.18 with signed requests, and passed.
