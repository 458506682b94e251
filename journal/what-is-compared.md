# What the two sides hash and compare

## The problem

A checksum has to be known at every sync point, dozens of times a second, for tables that cannot be scanned in a day. And it has
to mean something: a hash of the stream, compared with a hash of the same stream, proves only delivery.

## What we chose

- The primary's agent hashes each row image as it comes out of the log, before anything is compressed, spooled or folded.
- On the standby, the extension encodes each row that it is about to replace and each row that it has just stored, and refuses the
  delta unless they equal its images byte for byte. The agent hashes the folded deltas. That is the hash of what the tables held
  and now hold, without sending the rows back out of the server.
- The two are compared for each table at each seal.

So a stray write on the standby is caught by the extension, which can name the row. A fault in shipping, filing or folding is caught
by the comparison. A transaction that decoding never showed is missed by both: that is what the anchor mark and the deep
verification are for.

## Options for the comparison

| What the primary sends for a changed table | Bytes an interval, 80 tables | Why not |
|---|---|---|
| The interval's whole LtHash | 165,000 | More than the rows themselves at 5,000 txn/s |
| A digest of the interval's LtHash | 3,200 | The standby merges intervals in a backlog, and digests cannot be merged |
| A digest of the table's whole LtHash | 3,200 | The primary would need durable checksums, and its own recovery for them |
| **Half a digest of all changes since the stream opened** | **1,920** | Chosen |

A stream always opens at a sealed batch, where both sides agreed, so by induction the whole checksums agree too.

## The cost of a row

An early trial of LtHash over BLAKE3 in plain Go took 2.5 µs a row. We guessed that we might need a cheaper stretch, such as AES in
counter mode, at the price of a harder independent verifier. We did not. Calling BLAKE3's SIMD compression directly and adding lanes
with SSE2 gives 0.54 µs for a row of 110 bytes (`BenchmarkChange`, AMD EPYC with AVX-512).

## Text, not binary

Images hold PostgreSQL's text output. Binary output embeds type OIDs in arrays and composites, which differ between twins, and an
auditor could not recompute it from `psql`.

## Intervals that stay open

A prepared transaction holds the mark back, and meanwhile each new interval adds 2 KiB for each table that it touches: 8 MB a second
at 80 tables. The shipper cannot stop reading, because the mark that frees them comes later in the log. Merging intervals would bound
that, but then some U would have no checksum on some node, and the coordinator would have to know. They are written to a file instead
(`ship/spill.go`).
