# A glob read a part of the output of a COPY

**Scripts.** `external-glob-reads-half-published`

**Found by.** The review before the fixes began.

**How it showed.** A COPY finished between the listing and the look for `_INCOMPLETE`.

**Cause.** A listing takes time, and the marker was looked for only once, afterwards. The same held for a large folder in a file system.

**Fix.** `FolderMarkers.listWhole` looks for the marker of every folder with files of a COPY, and then lists again. It accepts the first listing only
if the second has the same files of COPYs. That covers the URL of a single part too.

**Test.** `ImportFileListTest.aListingThatOverlappedACopyIsRepeated`, and the script, which stays because it holds requests in a store.
It held the first upload to be completed, which is now that of the marker, and so was changed to hold the first of a data file.

**Cost.** Output of COPY is listed twice.
