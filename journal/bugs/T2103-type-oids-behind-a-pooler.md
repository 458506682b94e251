# T2103: behind PgBouncer, drivers keep the former primary's OIDs

2027-01-09. Open. Found by a model's independent test of the clients and connectors.

**How it shows.** psycopg looks up an enum's OID once for each connection. After a switchover behind the recipe, its writes of that enum fail, and it reads the values as text.

**The cause.** Twins give their types different OIDs, and the pooler keeps a client's connection across the handoff.

**Fixes that are left to try.** Neither has been built.

- The standby could make each type with the primary's OID, as `pg_upgrade` does. Every schema change, copy and restore would have to carry the OIDs, and resolve those that the standby has used already.
- `after_open` could be told whether any type's OID differs, and the recipe could then end its clients. That trades the wrong answer for an error at every switchover, also for drivers that keep no OIDs.
