# A write outside the cluster could end with "its output may exist"

**Scripts.** None; the guarantees listed six cases, where they had once promised that a key always resolves.

**Found by.** The author of [the list of promises](../promises-audit.md#where-the-documents-promise-less), as its weak spot W4.

| Case | Now | Test |
|---|---|---|
| The snapshot is expired and its files are rewritten | Fixed. The commit also sets a table property. A later commit removes it only once the job has ended, so a table without it has not had the commit, which is then made. | `IcebergWriteTest.aJobAppendsOnceAlthoughItsTableIsRewrittenAndItsSnapshotsExpire` |
| The location is dropped, or given another URL | Fixed. Both are refused with 55006 while a job publishes there. A job whose store is gone for good must still be able to end, which now takes `CASCADE`. | `IcebergWriteTest.droppingTheLocationEndsAJobWhoseCatalogIsGoneForGood` |

**Why no fix is possible** for the others. In each, two histories with different outcomes leave the same state.
- *The Iceberg table is dropped.* A commit takes effect by one swap in its catalog, and the drop erases that entry. Whatever a coordinator writes before the swap is there without it too, and it can die before it writes anything after.
- *An older catalog is restored.* After the backup, the job may have published and a later one replaced its output, or the job may have failed and that later one run all the same. Only the lost log could tell.
- *The job began before version 5.* Its coordinator recorded nothing of what it was publishing.
- *A fault strikes as a single file appears, and that is taken away at once, or may not be read.* [It may as well have been deleted unpublished](external-taken-file-in-doubt.md).
- *A folder is emptied while its files appear.* [A cleaner and a consumer leave the same](external-emptied-folder-confirmed.md).
- *The store is given up.* Nothing is left that the cluster may look at.

**Changed test.** The last one in the table now requires the refusal first, and then drops with `CASCADE`.

**Cost.** Each Iceberg commit sets one property, and looks for one file for each earlier one. `DropLocation` has the field `cascade` (version 5).
