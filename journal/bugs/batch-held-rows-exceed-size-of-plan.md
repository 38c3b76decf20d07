# Held rows were together too large for one plan

**Found by.** A model that tested clients and transactions.

**How it showed.** A transaction of INSERTs that each fit failed with 54000.

**Cause.** The held rows could pass their 16 MB by a whole group, and their job was never divided.

**Fix.** After a 54000 the rows are written in halves.

**Test.** `HeldRowsTest.rowsThatTogetherAreTooLargeForOnePlanAreWrittenByTwo`

**Cost.** `system.jobs` lists the job that was too large.
