# A query of a table and a system table read the present in a repeat

**Found by.** A model that tested clients and keys.

**How it showed.** The repeat of a keyed transaction saw its own UPDATE.

**Cause.** A query that names any system table is no job, and only the rows of jobs were kept.

**Fix.** In a transaction or a declared batch, such a query is kept like any other.
One that is sent by itself under a key is still open. It has always left the key to the next job, as `ListingSnapshotTest` requires, and a program that relies on that would store its next write twice if the query took it.

**Test.** `KeptRepliesTest.aTransactionKeepsTheRowsOfATableBesideASystemTable` and `ResentBatchTest.soDoesNoQueryOfFilesOrTheClock`. What is open has the script of this name.

**Cost.** A key that follows such a query in its transaction is too late (25001), as the manual has always said. A transaction of nothing but such queries uses its key up.
A model that tested this found that the write after it, which used to get that key, then ran twice. It is now refused until a key is set or RESET.
It also found that a call of a function counted as a table. It does not now, so the tables in its body are still read anew beside a system table.
