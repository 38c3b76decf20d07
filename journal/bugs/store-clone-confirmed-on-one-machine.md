# CLONE and RESTORE were confirmed on one machine

**Scripts.** `store-clone-confirmed-on-one-machine`

**Found by.** A model that tested copies and repair.

**How it showed.** With one of two machines lost, the rows of a temporary table were published with a single copy.

**Cause.** Only files that a job or a transaction had written itself were checked.

**Fix.** The catalog rejects both statements while a file of the source is on fewer than two live machines. It does so before it records the job, so they wait for repair as a COMMIT does.
A COMMIT checks all files of a table that its transaction has cloned or restored. UNDROP is not checked: it brings back what had been confirmed, and the table could expire while it waited.

**Test.** `HousekeepingFaultsTest.rowsOnOneMachineAreNeitherClonedNorRestored`

**Cost.** Both statements fail with 53000 in that case, and go through the source's list of files once more.
