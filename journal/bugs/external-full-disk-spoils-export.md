# A COPY that could not write its marker made the earlier output unreadable

**Scripts.** `external-full-disk-spoils-export`

**Found by.** The review before the fixes began.

**How it showed.** An empty `_INCOMPLETE` stayed behind.

**Cause.** The marker was created and then written.

**Fix.** It is written under a hidden name, and linked.

**Test.** The script, which stays because it limits the size of a process's files.
