# A running COPY stored its values in other columns if the table's columns were changed

**Scripts.** `job-running-copy-fills-other-columns`

**Found by.** A tester of tables and transactions.

**How it showed.** While `COPY t FROM STDIN` was taking rows for (id, gross, net), another session dropped `gross` and added `tax`. The COPY succeeded, with the gross amounts in `net`. After a mere ADD COLUMN it failed with 22P04.

**Cause.** The statement was bound again, by position, when its input had ended, and at every retry.

**Fix.** The input keeps the columns that the client was asked for. They must still be the table's first columns, [under the same names](job-running-copy-fills-replaced-table.md), and later ones get their defaults. Otherwise the COPY fails with 40001.
An INSERT that starts again is still bound anew. Its client has been told nothing about the columns, so that is as if it had come after the change.

**Test.** `ConcurrentWritesTest.aCopyFillsOnlyTheColumnsThatItBeganWith`, which fails without the fix. The script held, and was removed.

**Cost.** Where PostgreSQL lets the DROP COLUMN wait, the COPY fails.
