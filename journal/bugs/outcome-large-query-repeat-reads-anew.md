# A repeated query of over 1 MB read the present tables

**Scripts.** `outcome-large-query-repeat-reads-anew`

**Found by.** A model that tested clients.

**How it showed.** The repeat of SELECT and DELETE was told of 0 rows, `DELETE 100000` and success.

**Cause.** `TransactionReplay.query` ran a query that had no record.

**Fix.** It gets the 40003 that says that the work has been committed. The transaction stays open.

**Cost.** A query that the first sending never sent gets that error too.

**Test.** `KeptRepliesTest.aQueryWhoseRowsWereNotKeptDoesNotReadThePresentTables`
