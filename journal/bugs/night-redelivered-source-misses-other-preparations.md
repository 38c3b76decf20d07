# A source that was prepared by INSERT or DROP SUBPARTITION was read unprepared

**Found by.** A model that tested the fixes to nights.

**How it showed.** After a session had emptied and filled the source, the report ran on it as it was, and the exit code was 0. So it did after another night's INSERT or MERGE had brought back what the night had dropped.

**Cause.** The rule listed the writes that spoil a preparation, and let all others pass. A session's write spoiled only an UPDATE, DELETE or MERGE.

**Fix.** `PreparedInputRule.mayUndo` lists those that are shown to be harmless: writes to other subpartitions, and another night's append or edit after a mere append. A write without a receipt is none of these, unless the night has only altered the table, without USING, and the table is still the same.

**Test.** `NightsInTurnTest.aSourceThatIsDeliveredAnewIsNotReadUnprepared`, and the one after it

**Cost.** If a session corrects or alters by hand a table that the night loads without making it, the readers of that table are stale until `--rerun FILE:LINE`. To tell a correction from a new delivery, the catalog would have to keep the extent of every write.
