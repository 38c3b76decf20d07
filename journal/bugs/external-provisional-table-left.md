# An Iceberg CREATE TABLE that fails after a takeover can leave its provisional table in a JDBC catalog

**Scripts.** `external-provisional-table-left`, which is open. It was caused by [the rename](external-iceberg-create-after-drop.md).

**How it showed.** The coordinator is killed between creating the table `_stowage_...` and recording the publication, and the job then fails.

**Cause.** Only a job that has published drops what its earlier attempts have left.

**Fix.** None yet, and none has been tried. The catalog would have to know the name before the table is created, so that whoever ends the job can drop it.
