# Unknown is never "no": the stream

G14, T403 and T408 each took a failed look-up for the harmless answer. These are the places in the decoder, capture, replay and apply where a missing name,
a missing row or a caught error lets the work go on. They come from reading the files that those fixes touched, and from a search of the others for look-ups that may fail and for errors that are caught.

| Place | What is missing | Now |
|---|---|---|
| `on_change`, in a piece | The table's identity | **Changed.** If the table had one before the transaction, or a schema change was rolled back, the transaction is read again at its commit (G14). |
| `on_change`, at a commit | The table's identity | Safe: the decoder then has all records, and `admit/strays.c` refuses writes to a table that should have one. |
| `put_pair` | A row's text | It sends an image that fits no table, so the standby stops. The primary now refuses one more kind of such row (D46). |
| `tm_names_only_local_relations` | A statement's table | **Changed.** It counts as replicated. A drop is judged again once PostgreSQL has found its tables (T403). |
| `conclude` | Any preparation for a replicated statement | **Changed.** It fails with `40001`. |
| `catch_up_with_build` | Whether a name still means the same table | **Changed** (T2301). |
| The object hook | A statement around a `TRUNCATE` | **Changed.** The rows are logged (T2111). |
| `tm_is_read_by` | A type's input function | **Changed.** An error, and no longer a crash (Q23). |
| `was_another_shard` | A schema's earlier name | The write is refused. |
| `path_matters` | What a body's names mean | The trial keeps the owner's search path. |
| `tidemark_former_rows` | The table | **Changed.** The notes on its dropped values still count (T408). |
| `may_rename`, `tm_check_before`, `tm_check_extension_members` | The relation | Safe: they run under the lock for schema changes, so no replicated relation can appear, and PostgreSQL then reports the name. |
| `tm_reach` | An object's schema | The change counts as having reached every schema. |
| `tidemark_body_may_read` | A body that can be scanned | It counts as reading tables. |
| `tm_admit_holders_of`, `tm_check_key_constants`, `invalidate_relation` | A relation that was just listed | Safe: it has been dropped. |
| Replay's look-ups in `adapt.c`, `trusted.c`, `adoption.c` and `restoring.c` | The statement's table | Safe: only an adaptation is left out, and the statement itself then fails or says `IF EXISTS`. |
| The handlers in `apply.c`, `fit.c`, `retyped.c` and `replay.c` | | Each turns the error into another, or tries the work in another way. None passes over it. |
| Early apply | Any answer, in time | The guess is given up, and the batch applies the rows. |
| `drop_orphaned_temporary_objects` | Its success | Safe: a statement that they obstruct fails. |

One is left. `tm_record_clustering` looks its table up by name after `CLUSTER` has ended. If a partitioned table is renamed between that statement's transactions,
the marks on its partitions' indexes would not reach the standby. No row depends on them. This was read, and not run.
