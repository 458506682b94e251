# N52: a forced failover from a primary that is only cut off makes two writable sides

2027-01-05

**Open.** The case in `test/known-bugs` cuts the standby's region off from both other sites, and runs `failover --force` there. The old primary acknowledges a write after the new one has.

**Why no fix is possible.** The standby's region cannot tell this from the loss of the other two sites, and the primary cannot tell it from the loss of the standby's region.
[The proof](../what-no-code-can-mend.md) covers `rebuild --without` and `unfence` too. Without the flag the failover is refused, and with it the command first says what it rests on.
