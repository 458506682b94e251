# T5002: a function in a parallel worker reads a stale standby

**Open.** No fix has been tried. Found by a model's independent test of the fixes to the standby and to rebuilds. The cause is from reading the code.

Harm: old rows without bound. Trigger: a PARALLEL SAFE function that reads a table, in a plan with no replicated table of its own. Shown only with force_parallel_mode.

Cause: workers are exempt (extension/src/past/whole.c:141), and make_whole_for_functions (:485) checks is_torn but not lacks_batches. Older than 2b16ed52.

**The test** is `test/known-bugs/T5002-a-parallel-function-reads-a-stale-standby`, which is expected to fail.
