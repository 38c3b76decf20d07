# A mended night removed rows that another user had added

**Scripts.** `night-rerun-undoes-later-writes`

**Found by.** A model that tested nights.

**How it showed.** A CREATE OR REPLACE, a transaction or a REPLACE SUBPARTITION ran again, with the exit code 0.

**Cause.** Only a plain CREATE, or a job that was taken along, was checked for others' writes.

**Fix.** `DiscardRule` checks every write that may discard rows. See [the design](../night-receipts.md).

**Test.** `NightReceiptsTest.aRerunUndoesNoLaterWrite`

The script stays too, since it has cases that those tests lack.
