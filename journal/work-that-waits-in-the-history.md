# Work that waits in the history

2027-01-10. fa278fb5 passed 2,738 tests of the whole suite and failed one, `TestImplicitCastsToTextMakeNoneOfOurQueriesAmbiguous`. 882d94d7 mends that, and only that test was run on it. The commits below are in neither. Take them with `git cherry-pick`, in this order.

| What | Commits | State |
|---|---|---|
| Numbered promises, the glossary, limits and shorter evidence | 9bae73ff 3c9608e2 5727296e c0939326 7cc0fb06 83cc3181 f9ae164b a5d9e457 2e2c7a87  | The tests of links pass |
| Labels and a generated index for the bugs' reports | c4a0f6de 3b4e8518 e1b3fc97  | Model-labelled, mostly from each report's opening |
| A major upgrade by switchover | 7bab1cda 240a866c 9bbc833f 35c49426  | Two seeds passed from 15 to 18. The primary cannot be upgraded in place. No independent test |
| `tidemark.read_at` | b149e557 6231877a d9c74f0a 147017c0 5ba4ed59 79ef98ea 50023688  | Tested on 15 and 18. No independent test |
| `tidemark prepare`, the Java example and the package's manual | d5a1f0fe  | The guide's test failed on one dead link, and was not run again after its mend. No independent test |
| Fewer round trips as a node joins | a3ab5988 and those before it | Untested |
| The trace of each line, and targets that are named ahead | 8988b570 8f3f148a 85502ea5  | Only for measuring. The latter is unsafe with schema changes |
| Scripts that measure the fixed cost | 5112858a | Only for measuring |
