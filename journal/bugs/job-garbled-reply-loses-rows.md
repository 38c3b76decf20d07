# A garbled reply between workers made a query leave out rows

**Scripts.** `job-garbled-reply-loses-rows`

**How it showed.** In seed 513 of [the promise check](../promise-check.md#the-garbled-messages-in-seed-513) two queries failed with XX000 while bytes changed between workers, without TLS.
The same two bytes, written once at the row count that a reply announces, make a query count 202 of 300 groups, with no error. That breaks P6.

**Cause.** A block has a checksum, but the message around it has none. `StageShuffleInputs.senders` leaves out a partition that announces no rows, although it has blocks, so nothing compares the two.
A reply with too few partitions, and a request for a block that does not exist, are taken for internal errors. Between real machines TLS protects these bytes.

**Fix.** None yet.

**Test.** The script, which is expected to fail.
