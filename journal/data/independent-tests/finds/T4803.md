# T4803 Each row of a parallel query waits for other sessions' commits (new in 9edf6819)
- **Promise:** applications.md, beside other commits rows "wait up to a round trip".
- **Harm:** an export of 400,000 rows on the primary's leader takes 3.2 to 4.8 s in place of 0.7 s, beside four writers. No wrong answer. By reading, it grows with the rate of commits and the partner's distance.
- **Takes:** plain use. The transaction has called any volatile function, such as `set_tenant()`, and a later query has a parallel plan. That query calls no function at all.
- **Cause:** `is_unconfirmed` (`commit/finding.c`, for R4001) stays true all through parallel mode if `tm_writes().possible`. So `tm_finding_before_result` runs `require_confirmed` for every row.
- **A rule:** ask whether this plan's workers may call a volatile function. Even then, confirm once for a buffer, not for a row.
- **Counts:** the machine was loaded, so runs alternate in one lab. 5 of 5 pairs were 4.5 to 11 times slower. With a STABLE function (`CONTROL=1`): 753, 620, 627 ms against 1073, 399, 485. On 125c9912: 214, 443, 316 against 379, 404, 514. Two first probes from Python, which the client's own speed limited, showed no clear difference.
