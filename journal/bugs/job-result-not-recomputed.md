# A query failed if a worker was lost while its rows were being read

**Scripts.** `job-result-not-recomputed`

**Found by.** The review before the fixes began.

**How it showed.** A cursor got 58030 after a worker was paused or killed.

**Cause.** The result was a fixed list of task outputs, and nothing could compute one again.

**Fix.** The result keeps the attempt's dispatcher. `ResultPartReader` has a lost output recomputed, and reads it from its start. The rows that were sent
already must come again byte for byte, by a running checksum, or the query fails as before. Side queries use the same reader.

**Test.** `LostResultTest`.

**Cost.** The coordinator computes a CRC32C of each page of a result.
