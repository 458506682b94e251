# T4202: a faulty base snapshot of the former release spoils sync points from after the upgrade

**Who found it.** A model's independent test of the operator's tools.

**How it showed.** With Q42's schema, or after T604's step, points of format 3 could not be restored, and every check passed.

**The cause.** They rest on the last base snapshot, and the upgrade takes no new one.

**The fix.** **Open, and none was tried.** The changelog has users take one. A fix would mark each dump with its format, and make a base snapshot due while the newest lacks that mark. It must also keep `describeByCopy` and `describeByArchive` from handing the old dump on.

**The test.** `test/known-bugs/T4202`, which is expected to fail.
