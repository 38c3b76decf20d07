# A table that always has a long transaction is never regrouped (open)

**Scripts.** `store-long-transactions-keep-table-unregrouped`

**Found by.** The model that [fixed this for short transactions](store-open-transactions-keep-table-unsplit.md).

**How it showed.** Beside overlapping transactions of 25 s, a table that had outgrown its group was regrouped only after the last had ended. No answer was wrong.

**Cause.** A transaction's files are in the layout that it began with, so a new layout needs a moment without one.

**Fix.** None. These were weighed, and none was built:

| | Why not |
|---|---|
| Fail the open transactions | P279 says that regrouping gives way |
| Keep new ones away until the open ones end | One idle session would stop every loader, and a client that begins its next transaction before it commits the last would wait for itself. The manual promises at most 10 seconds. |
| Let a COMMIT rewrite its files into the new layout | A new kind of job within COMMIT. It cannot help a transaction that has deleted or updated rows, since the new files do not know where a row came from. |

**Test.** The script, as an expected failure.
