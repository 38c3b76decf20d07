# An export published the unfinished file of another

**Scripts.** `files-overlapping-exports-publish-half-a-file`

**Found by.** A model that tested external files.

**How it showed.** It reported success, and the file was unreadable.

**Cause.** All exports of a table shared one hidden name.

**Fix.** Each has a random one.

**Cost.** An export that is killed leaves its hidden file.

**Test.** `ParquetExportWriterTest.anExportDoesNotPublishTheUnfinishedFileOfAnother`.
