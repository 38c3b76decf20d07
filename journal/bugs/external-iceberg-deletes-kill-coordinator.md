# Many position delete files filled the heap of the coordinator

**Scripts.** `external-iceberg-deletes-kill-coordinator`

**Found by.** The review before the fixes began.

**How it showed.** EXPLAIN of a table with 5,000 data files and 1,000 delete files ended the coordinator.

**Cause.** Each of the five million pairs had its own description of the delete file, and nothing counted them.

**Fix.** A delete file is described once. The pairs are counted by the bytes that they would take in tasks, and beyond an eighth of the heap the query
is refused with 54000.

**Test.** The script, which stays: it needs a coordinator with a small heap.

**Cost.** Such a table must be compacted by another engine before it can be read.
