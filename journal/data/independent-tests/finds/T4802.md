# T4802 A view or a folded function without a table does not wait (rests of C200 and K202)
- **Promise:** D1; sql.md, "Any other statement that calls such a function waits for up to a second", and "42P01 and the like come only from a server that is not behind".
- **Harm:** after a migration's reply, a replica whose replay is 0.5 s late answers at once by its old catalog. The same on 125c9912.

| FORM | Answer | Cause |
|---|---|---|
| view | A stub of a view, replaced by one over a table, counts 0 rows for 1 | On PostgreSQL 15 the view's own entry is an `RTE_RELATION` that is not `inFromCl`, so `tm_uses_applications_schema` (`past/needs.c`) misses it. I did not try 16 or later. |
| function | `SELECT vat()`, IMMUTABLE, gives 19 for 21 | It is folded, so `plan->invalItems` is empty |
| range | `id = '3000000000'` gives 22003 after a widening to bigint | `may_depend_on_catalog` (`past/unknown.c`) has only 22P02 of class 22 |

- **Counts:** each form broken 2 of 2 (one in a probe). `CONTROL=1` held 1 of 1 for each.
