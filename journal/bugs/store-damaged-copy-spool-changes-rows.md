# Damage on the coordinator's disk changed the rows of a COPY

**Scripts.** `store-damaged-copy-spool-changes-rows`

**Found by.** A model that tested copies and repair.

**How it showed.** One byte was changed in the file that holds a COPY's input. The COPY was confirmed, and stored 9000000 for 1000000.

**Cause.** That file was read back without a checksum.

**Fix.** `ChecksummedSpoolFile` keeps a CRC for each 256 KB in memory, and a read that differs fails with XX001. We went through every other place that writes a file. Spills, task outputs,
tables' files, the catalog's log and snapshots and its paged lists of files had checksums already. Archived plans have no part in any answer.

**Test.** `ChecksummedSpoolFileTest`. The script stays, to show that the client is told.

**Cost.** Two CRCs over the input, and a buffer of 256 KB in place of 64 KB.
