# F5b: a forced failover asked for consent to a loss that could not have happened

2027-01-05

**How it showed.** The case for F19 could not get past its `failover --force`, which was refused for want of `--accept-loss`, although the
standby was whole and had run without a break since before the primary was lost. It came with the fix of [F5](F5-the-watermark-after-a-rebuild.md).

**The cause.** A rebuild asks each process how long it has run, then waits for the lost servers and for etcd, and only then reads the time. It
took the uptime from that later time, so every process seemed to have started 5 to 20 s later than it had. One that had started shortly before
the disaster seemed to have started after it, and so to have forgotten what it had secured.

**The fix.** The start is worked out when the answer arrives.

**The test.** `TestTheWaitForTheLostRegionDoesNotMakeAProcessYounger`. The case for F19 holds as it was written.

**The cost.** Nothing.
