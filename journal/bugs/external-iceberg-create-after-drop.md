# A coordinator that is paused in the commit of an Iceberg CREATE TABLE creates the table again, if it wakes after that was created and dropped

**Scripts.** `external-iceberg-create-after-drop`

**How it showed.** The coordinator is paused as it writes the table's metadata. Another finishes the job, another engine drops the table, and the first wakes.

**Cause.** The only condition that an Iceberg catalog checks for a new table is that its name is free, and it keeps no trace of a dropped one.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
