# A patch kept a damaged file that no job had tried to read

**Found by.** It was left open by [the fix for known damage](patch-keeps-unreadable-output.md).

**How it showed.** With all copies of a file damaged, CREATE OR REPLACE was reported as done, and the table could not be read.

**Cause.** A patch does not read the files that it keeps.

**Fix.** It first has one copy of each verified, where it lies (`KeptFilesCheck`), and otherwise the job runs in full. A report from the scrubber would have left the time between two of its passes open.

**Test.** `PatchedFilesTest.aFileIsKeptOnlyIfSomeCopyIsIntact`.

**Cost.** Every patch reads its whole output once from disk, without decoding it, even if no input has changed. A holder that hangs delays it by 6 s or more. Neither was measured.
