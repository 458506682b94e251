# B103: a change by hand during the upgrade leaves sync points unrestorable

2027-01-10. **Open.** It came with [the primary's schema in the stream](../the-primarys-schema-in-the-stream.md).

**Found by** an independent test of that change.

**How it shows.** From step 1 of the upgrade until step 3, this release's agents run on the catalog of 0.3.0. They may not log a change by hand yet, and no longer keep that release's dumps.
So if a statement rests on such a change, and another migration follows before a base snapshot is stored, the sync points between the two never restore. The status stays healthy.
The same steps restore if the deployment stays with 0.3.0. A dump that 0.3.0 left waiting at step 1 is lost in the same way, which was shown too.

| Option | Verdict |
|---|---|
| Keep 0.3.0's dumps until the format rises | It closes both forms. It brings back about 260 lines for one release, and was not built in time. |
| An agent refuses to start while a dump waits | It closes only the second form. A promoted node may keep such a row for good, and its agent would then stop at the next handoff. |
| The standby applies no statement while a dump is owed | The base snapshot needs a later sync point, so a statement that has failed would wait for ever |

None was built. The changelog and the runbook say what to avoid, which is no fix. The case is in `test/known-bugs`.
