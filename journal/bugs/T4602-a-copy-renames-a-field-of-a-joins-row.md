# T4602: a copy renames a field of a join's whole row

2027-01-09. Open; no fix has been tried yet.

**Found by** a first version of the test for [T3002](T3002-a-copys-view-shows-a-made-up-column.md), which also renamed a column.

**How it shows.** A view has `to_jsonb(j) FROM (t JOIN u USING (id)) j`, and a column is renamed. The primary's view keeps the old key, a copy's has the new one, and `verify --schemas` passes.

**The cause.** The row takes its names from the stored query, and the dump prints today's. Two columns of one name probably fare alike, since the dump numbers the second.

**A fix to try.** Aliases in the text cannot repeat a name, and `verify` would blame them. The step could instead write the primary's names into the stored query that it has made.

**The test** is `test/known-bugs/T4602-a-copy-renames-a-field-of-a-joins-row`.
