# A source that is prepared by INSERT or DROP SUBPARTITION is not prepared again (open)

**Found by.** A model that tested the fixes to nights.

**How it showed.** After a session had emptied and filled the source, the report ran on it as it was. So it did after another night's MERGE into a source that the night edits.

**Cause.** A write without a receipt does not show whether it has kept the night's rows.

**Fix.** The MERGE now makes the job stale. For the others there is none. Objecting to every session's write would stop the mending of any table that the night loads and somebody corrects. The catalog would have to keep the extent of every write.

**Test.** The script, as an expected failure.
