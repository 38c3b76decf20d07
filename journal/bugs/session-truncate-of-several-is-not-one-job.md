# A TRUNCATE of several tables did not behave as one statement

**Found by.** A model that reviewed sessions and job keys.

**How it showed.** In the extended protocol it failed with 40001 beside INSERTs. After its error, ROLLBACK TO was refused.

**Cause.** It is a transaction of one job for each table. Only simple queries ran that again, and the parts before a failed one had succeeded.

**Fix.** All targets are checked before the first part runs. Alone before a Sync, it runs as a message does. After other statements it does not, since a lost race undoes their settings.

**Test.** `StatementBoundariesTest`
