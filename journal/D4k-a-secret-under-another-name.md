# D4k: a secret among the options of a foreign table or a wrapper reaches the archive under another name

2027-01-06. This bug is open. It is what [D4j](D4j-a-password-among-a-tables-options.md) leaves.

**How it shows.** A wrapper is made with `OPTIONS (pass ...)`, and a foreign table with `OPTIONS (token ...)`. The primary accepts both, and the archive has the secret in clear.

**The cause.** History keeps these statements as they were written, and the primary refuses such an option only if its name holds `passw` or `pwd`.

**What is left to try.** No fix has been built. The wider rule that foreign servers have would refuse harmless options such as `next_token`. Leaving the option out of history would make a restore fail wherever a wrapper's validator demands it.
No rule that goes by names can know every secret.

**What an operator can do.** Keep secrets in user mappings, or put such a table in an excluded schema. Change any secret that has reached the archive.
