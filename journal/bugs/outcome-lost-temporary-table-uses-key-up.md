# A lost temporary table used a key up

**Scripts.** `outcome-lost-temporary-table-uses-key-up`

**Found by.** A model that tested clients.

**How it showed.** After its coordinator died, every repeat of a write that read a temporary table got 58030.

**Cause.** The job was resumed without its input, and that failure became its outcome.

**Fix.** It is refused, as a COPY is, which leaves its key free.

**Test.** `KeyOutcomesTest.aWriteWhoseTemporaryInputIsLostWithItsCoordinatorLeavesItsKeyFree`
