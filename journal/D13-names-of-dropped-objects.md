# D13: A regclass of a dropped table named an unrelated object on the standby

2027-01-05

Once its table is dropped, a `regclass` prints as its OID. The standby stored that number, which there came to be a sequence's. The rows then differed at
published sync points, and the next `DROP` stopped the stream.

No value can be stored on the standby that is sure to print as that number, because its own objects may have the OID already. So the primary refuses a row
whose `regclass`, `regrole` or the like names an object that does not exist. A drop logs such tables again, so it is the drop that fails, with a hint to
delete or update the rows first. `TestARowMayNotOutliveTheObjectThatItNames` shows it.

This refuses something that stock PostgreSQL allows, though the value that it leaves is of no use there either, and `pg_dump` does not preserve it. A table
that is to remember dropped objects needs a column of type `text` or `oid`.
