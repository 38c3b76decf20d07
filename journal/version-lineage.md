# What changed between two versions

## The problem
Commits, background rewrites and patches each compared two versions of a table in their own way. Three of them counted a file's rows, since a deleted row never came back.
A mend brings rows back and keeps the layout version, so all three were wrong: see `night-running-compaction-undoes-mend` and its neighbours in [bugs/](bugs/README.md).

## The design
There are two questions.

| Question | Answer |
|---|---|
| Does a file have the same rows? | Its `LiveRowsId` is equal: the ids of the file and of its deletion vector. `TableVersion.dataFilesUnlike` compares the same pairs without listing files. |
| Has it only lost rows? | The two versions have one *lineage*. `NextVersionBuilder.withFilesOf`, the only way to get old files back, starts a new one. |

Every other change inherits the lineage, and the builder refuses it if a file would lose its vector or get one that lists no more rows. So a future writer that brings rows back fails, and does not mislead a patch.

## Options that were not built
- **A new layout version for each mend,** as RESTORE has. It needs no new field. But every running INSERT would start again, every open transaction that appends would fail, and every job that reads the table would run in full.
- **No delta across lineages.** A file whose vector differs can simply count as removed and added, as after a compaction. So mended tables are still patched, and a mended append costs nothing more.
- **Subtracting the vectors both ways on the workers.** It is exact, but the planner would not know the numbers of rows, which scans verify.
