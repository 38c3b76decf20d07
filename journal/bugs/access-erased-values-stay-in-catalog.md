# An erasure did not name the catalog

**Scripts.** `access-erased-values-stay-in-catalog`

**Found by.** A model that tested rights.

**How it showed.** Erased keys stayed in range bounds, in the members' files and in later backups, and no notice said so.

**Cause.** COMPACT rewrites only the workers' files.

**Fix.** None yet. We had every COMPACT give a notice that named the catalog. That satisfied this script, and by accident another, but the values stayed and a range table's readers still saw its bounds. So it was undone. To remove the values would take new bounds, which other tables share, and a purge of every member's log.

**Test.** The script, as an expected failure.
