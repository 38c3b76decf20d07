# A query of a table and a system table read the present in a repeat

**Found by.** A model that tested clients and keys.

**How it showed.** The repeat of a keyed transaction saw its own UPDATE.

**Cause.** A query that names any system table is no job, and only the rows of jobs were kept.

**Fix.** In a transaction or a declared batch, such a query is kept like any other.
One that was sent by itself under a key stayed open for a release. It had always left the key to the next job, and a program that relies on that would store its next write twice if the query took it.

**Test.** `KeptRepliesTest.aTransactionKeepsTheRowsOfATableBesideASystemTable` and `ResentBatchTest.soDoesNoQueryOfFilesOrTheClock`.

**Cost.** A key that follows such a query in its transaction is too late (25001), as the manual has always said. A transaction of nothing but such queries uses its key up.
A model that tested this found that the write after it, which used to get that key, then ran twice. It is now refused until a key is set or RESET.
It also found that a call of a function counted as a table. It does not now, so the tables in its body are still read anew beside a system table.

## The rest of it
Three cases were left: the query by itself, a table that only a function names, and a transaction with such a query and `SELECT 1`, after which a write ran twice.

| Option | Verdict |
|---|---|
| Refuse every such query under a key | It is the shortest rule, but it stops transactions that were right. |
| The query takes the key, and the write after it is refused | It stops each program that followed the manual, at its first sending. |
| **The query takes the key, and the next work gets `k (next)`** | First sendings go on working. A repeat gets the query's first rows, and its write is refused, so nothing is stored twice. It deletes the difference between a query inside and outside a transaction. |

What a function's body reads is known only from the bound plan, and a repeat may no longer be able to bind it. So under a key such a query is bound once more, and refused if it scans anything but system tables.

**Test.** `KeptRepliesTest.suchQueriesKeepTheirRowsAndTheWriteAfterThemRunsOnce` and `aTableThatOnlyAFunctionNamesBesideASystemTableIsRefused`.

A tester then found that files beside a system table counted as nothing, since the binding was skipped for queries without a user's function. They now count as a table does, and every other such query is bound (`KeptRepliesTest.aFileBesideASystemTableIsKeptToo`).
