# T4555 A deep scan passes an index whose lost write makes it find other rows
- **Promise:** A14, A5, A6. verifying.md excepts a lost write only for large tables, expressions and predicates. **Half known:** journal/bugs/L7 says in passing that nothing "finds an entry too many". The manual and KNOWN.md (L7's rest: other kinds of index, or "no scan has reached") do not, and it had no script.
- **Harm:** wrong write. `verify --deep` says OK, the switchover goes ahead, and `UPDATE ... WHERE id = 42` (a closed account) debits account 2033.
- **Takes:** one lost write of one leaf of a small table's primary key on the standby's leader: the one by which vacuum removed dead entries. Later inserts reuse those places. PostgreSQL 15 and 18.
- **Cause:** `checkIndex` (internal/audit/verify/indexes.go): amcheck's heapallindexed shows that each row has an entry, not that each entry leads to a row with its key.
- **Rule:** when comparing with rows, also count the visible rows reached through the index under the same snapshot; it must equal the table's count. Else list it as a known issue.
- **Repeats:** 3 of 3; 0 of 1 with no lost write.
