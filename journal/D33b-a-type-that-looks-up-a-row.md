# D33b: a value whose type looks up a deleted row cannot be copied or restored

2027-01-05

**Open.** The case in `test/known-bugs` compiles a type whose input function looks its value up in a table. It stores a value, deletes that row, and has the node copied. The copy fails at the value, and says so.
A restore reads values by the same function. `pg_dump` has the same flaw.

**Why it stays.** Values travel as text, and the input function is the only way back. It is C code, so the primary cannot tell which later commit makes which stored value unreadable, short of reading every such value again at every commit.
Refusing each type that is seen to read a table would not do either. [D33](D33-a-deleted-reference-system.md) found that a session remembers what it has looked up, so the read need not be seen. That fix goes round the lookup, by knowing PostGIS's format.

What could work for every type is to carry its stored bytes in place of its text. That was not tried: it changes the stream, the archive and the checksum, which an auditor recomputes from the text.
