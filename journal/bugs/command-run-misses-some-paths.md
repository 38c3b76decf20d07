# `stowage run` did not order the jobs of a path that begins with a sign, or of a link to a new folder

**Scripts.** `command-run-misses-some-paths`

**Found by.** A tester who tried to break the fixes for [patterns](command-run-takes-pattern-for-url.md) and [links](command-run-misses-linked-folder.md).

**How it showed.** The reader of `/./lake/b.parquet` got the file of the night before. One through a link to a folder that the night made failed with 58P01.

**Cause.** As in 9b87dbd5, only an ASCII letter, digit or underscore could begin a path. And a link without a target was taken for a plain name.

**Fix.** Any name may begin a path, if it comes before the first wildcard. Such links are followed too.

**Test.** `JobDependencyGraphTest.anyFolderMayBeginAPathAndALinkMayLeadToANewOne`.

**Cost.** None.
