# A corrected COPY read its own earlier export

**Found by.** A model that tested the last fixes of nights and eviction.

**How it showed.** A COPY that merges a folder's files into that folder wrote each row twice once its URL was corrected, with the exit code 0. If an earlier COPY's URL was corrected to outside the input, `--rerun TABLE` still read the old export.

**Cause.** A COPY with another URL counts as a new job, and a job's first run was not checked against the night's withdrawn exports. Other jobs were checked only if the export had come after them.

**Fix.** [Exports belong to the night](../night-exports.md), and every job that is going to list files is checked against them.

**Test.** `NightChangesTest.norDoesACorrectedCopyReadItsOwn`, the three tests after it, and `ExportingNightsFuzzTest`.

The same model saw that `stowage run` repeated a final 40003 for ten minutes. It now stops once `system.jobs` shows that the job has ended so.

It also saw two cases of job keys, both with a query of a table beside a system table. Such a query [now takes the key](outcome-repeat-with-catalog-subquery-reads-present.md), as any other does.
