# O202: a verification erased the objection to a misbuilt object

State: mended. Harm: wrong answer. Mechanism: the schema as a dump.

2027-01-10. Mended.

**Found by** an independent test that a model ran. A copy named a domain, and a failover objected. `verify --schemas` or the background scan confirmed the difference, and the automatic failover then promoted the node.

**The cause.** A failover objects to findings from the fingerprint, and tells them by their wording. A comparison replaces all findings, and used that wording only if the twins' dumps printed the object alike.

**The fix.** While a node has such a finding, a comparison reports all that the fingerprint finds in that wording. So the objection ends only when the catalogs agree.

| Option | Verdict |
|---|---|
| A flag on the object, which later findings inherit | A rename would lose it, and only 50 objects are recorded. |
| Object to every recorded difference | A comment, or another version of an extension, would withhold the automatic failover. |
| **The node inherits it** | Chosen. |

**The same mistake elsewhere.** A scan took back the findings about objects unless it had noted an obstacle, and it notes none if damaged records end it before the comparison. It also went by findings that it had read minutes before.
Now only a comparison that has ended takes them back.

**The test** is `TestAMisbuiltObjectStaysMisbuiltUntilTheTwinsAgreeOnIt`.
