# A COPY into a folder called _INCOMPLETE made another's confirmed output unreadable

**Scripts.** None; [the final audit](../final-audit.md) found it.

**Found by.** [The final audit](../final-audit.md).

**How it showed.** After `COPY ... TO 'out/_INCOMPLETE/x'`, reading `out` failed with 55000. In a file system every COPY to `out` failed too, with 55006, also with OVERWRITE, so no statement could put it right.

**Cause.** The folder was taken for the marker of its name. [An earlier fix](access-folder-named-like-marker.md) had reserved only `_SUCCESS`.

**Fix.** In a file system, where the folder would stand in the marker's place, nothing is created in it (22023). In S3 the two can exist together, and a listing no longer takes the one for the other.

**Test.** `CopyToLocationTest.noFolderCanMakeAnothersOutputSeemIncomplete` and `S3LocationTest.aFolderIsNotTakenForTheMarkerOfItsName`. Both failed without the fix.
