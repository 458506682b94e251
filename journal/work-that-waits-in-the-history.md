# Work that waits in the history

2027-01-10. These commits are in the history, and not in the tree. Take them with `git cherry-pick`.

| What | Commits | State |
|---|---|---|
| Fewer round trips as a node joins | a3ab5988 and those before it | Untested |
| The trace of each line, and targets that are named ahead | 8988b570 8f3f148a 85502ea5 | Only for measuring. The latter is unsafe with schema changes |
| Scripts that measure the fixed cost | 5112858a | Only for measuring |
