# K203: a change by hand went unlogged if its session's name began with "tidemark "

State: mended. Harm: no restore. Mechanism: changes by hand.

2027-01-10. Mended once the catalog has format 5.

**Found by** an independent test that a model ran. An operator whose `application_name` was "tidemark repair" made a function on both twins. Later sync points did not restore, or silently had the function's old body.

**The cause.** Tidemark's programs and an operator both have `tidemark.internal` on, and `is_by_hand` told them apart by that name.

**The fix.** The programs name a setting of their own when they connect, `tidemark_program.session`, which the manual does not offer. Its prefix is not `tidemark.`, because new programs first run beside the library of 0.4.0,
which turns away a connection that names an unknown setting of its own. Until `tidemark upgrade` the name still counts, since the programs of 0.4.0 send nothing else.

**The other uses of that name** only choose which sessions are ended or spared, and none lets a write past the fence. They stay.

**The test** is `TestAChangeByHandIsNotedWhateverItsSessionIsCalled`. Four tests had used the name to hide their own statements, and now use the setting.
