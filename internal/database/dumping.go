package database

// StaleDump is the command, for a hint, that saves the rows of a server which has no lease. A plain pg_dump is refused there.
const StaleDump = `"PGOPTIONS='-c tidemark.stale_reads=on' pg_dump CONNINFO"`
