# A COPY to a file system was confirmed before its last steps were on disk

**Scripts.** `external-export-not-synced`

**Found by.** The review before the fixes began.

**How it showed.** No sync followed the deletion of `_INCOMPLETE`, or the creation of a folder.

**Cause.** The store synced only after a rename.

**Fix.** It syncs after every deletion, and syncs the parent of each new folder.

**Test.** The script, which stays because it traces system calls. The store now names files by `/proc/self/fd`, and deletes a marker by moving it, so
the script would have seen nothing. It now resolves those names, checks renames too, and requires that it saw a new folder and the marker.

**Cost.** One more sync for each file that is deleted.
