# One wrong byte in a footer's length killed the coordinator

**Scripts.** `external-damaged-footer-kills-coordinator`

**Found by.** The review before the fixes began.

**How it showed.** A file of 1.3 GB claimed a footer of 1.2 GB. A page that claimed two billion values ran each worker out of memory.

**Cause.** Both numbers were believed.

**Fix.** All footers that a process is parsing may have a 32nd of its heap. A page's values are checked against its chunk's, and those against the row
group's and the file's.

**Test.** `DamagedFilesTest.aHugeFooterIsNotFetched`, and its random damage.

**Cost.** A footer of more than 32 MB needs a heap of more than 1 GB.
