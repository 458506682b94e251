# T3404: a recopy empties a publication in silence

2027-01-09. Open; no fix has been tried yet.

**Found by** a model's independent test of the fixes since 4978ca28. The cause is from reading the code.

Promise: L10; docs/start/tools.md:30 ("goes on serving a publication").

Harm: the subscriber of a former primary gets no more rows, and no error.

Trigger: a publication FOR TABLE, a switchover, `tidemark recopy` of that node.

Cause: the copy drops the tables, and their rows of pg_publication_rel. retire_publications (extension/sql/38_publications.sql) leaves such a publication its name.

Also: with FOR ALL TABLES the subscriber stops with 'target relation "tidemark.batches" does not exist', from the TRUNCATE at internal/initcopy/state.go:81 (a sibling of T702; no script). If only that is hidden, the subscriber would probably get every row twice.

**The test** is `test/known-bugs/T3404-a-recopy-empties-a-publication-in-silence`.
