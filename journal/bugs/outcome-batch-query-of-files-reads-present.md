# A batch's query of files or the clock read the present in its repeat

**Found by.** A model that tested clients and keys.

**How it showed.** `read_csv` counted a file that had come since, and `SELECT now()` gave another time, so the next part differed.

**Cause.** Only a query that names a table was recorded.

**Fix.** So is one that names files, the clock or random values. Recording every query would let a pool's `SELECT 1` shift the places of the others.

**Test.** `ResentBatchTest.soDoesNoQueryOfFilesOrTheClock`.

**Cost.** Each such query takes a key, and gets 0A000 in a repeat if it shares its message.
