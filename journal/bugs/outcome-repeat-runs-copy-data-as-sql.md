# A repeated COPY failed before it asked for its rows

**Scripts.** `outcome-repeat-runs-copy-data-as-sql`

**Found by.** A model that tested clients.

**How it showed.** psql then ran the rows as SQL.

**Cause.** The key did not record at which step of the protocol the error had come.

**Fix.** It records the writes that failed after asking for their rows, and their repeat asks too.

**Test.** `KeptRepliesTest.aCopyThatFailedOnItsRowsAsksForThemAgain`
