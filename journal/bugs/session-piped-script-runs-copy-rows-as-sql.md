# A piped script's COPY rows were run as SQL

**Scripts.** `session-piped-script-runs-copy-rows-as-sql`

**Found by.** A model that tested clients.

**How it showed.** The COPY succeeded with no rows, and a row `TRUNCATE orders` was executed.

**Cause.** The runner did not know that the script had used standard input up.

**Fix.** That COPY is refused, as a second one from a pipe is.

**Test.** `SqlCommandInputTest.theRowsAfterAPipedCopyAreNotRun`
