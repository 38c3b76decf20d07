# A job with three URLs in one folder could read half of a COPY

**Scripts.** `external-three-urls-read-half-a-copy`

**Found by.** A tester who tried to break [the fix for overlapping URLs](external-overlapping-urls-listed-apart.md), which had caused it.

**How it showed.** Two globs divided the names of a COPY's files, and the COPY appeared between their listings. The folder's own URL then gave 2 of 3 million rows.

**Cause.** The check for half a COPY ran only if the last listing added files of its own.

**Fix.** Files that differ from the present listing must all be covered by one earlier one. Otherwise the job fails with 55000.

**Test.** `PinnedFilesTest.norIfTwoEarlierUrlsHaveDividedItsFiles`.

**Cost.** None.
