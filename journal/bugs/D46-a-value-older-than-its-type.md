# D46: A composite value that is older than its type stops the sync points

2027-01-08. Open.

**How it showed.** Two of PostgreSQL 15.20's regression tests stopped the stream as `diverged`. `rowtypes_alter` keeps a composite value in a variable,
changes the type of a field, and stores the value. That release gives such values a version, and refuses to read an outdated one, but stores it unread.
`attribute_version` strips versions, with a function in C and by updating `pg_attribute`. That stop has not been reproduced alone, nor has a third, in the
`rowtypes_alter` of `test_decoding`. Plain inserts before and after an `ADD ATTRIBUTE` stop nothing.

**What is known.** The primary [tries a value's text](../refusing-rows.md) only if its type is doubtful, and a composite type of plain fields is not.
Why the stop shows as a difference at the seal has not been traced.

**A mend to try.** Count composite types as doubtful in `is_doubtful`. Each such value would then be written out and read back as it is stored.
