# A COPY to a folder was delivered twice if a consumer took `_SUCCESS` too, and the coordinator died

**Scripts.** `external-consumed-output-published-again`

**Found by.** [A second review of the fixes of publishing](external-last-review.md).

**How it showed.** A consumer waits for `_SUCCESS`, as the documents ask, and takes everything in the folder. The coordinator is killed before it has told the catalog. The job ran again and was confirmed.

**Cause.** The next owner found neither files nor markers, which is also how the folder looks before the first step.

**Fix.** Before it writes `_SUCCESS`, an owner already had the catalog confirm that the job is still its own. That same command now records that all files have appeared, and such a publication is only ever finished.

| The owner is lost | The catalog says | The next owner |
|---|---|---|
| before that command | not appeared, and refuses the command from now on | decides by the listing, as before. No `_SUCCESS` has invited a consumer. |
| after it, with `_INCOMPLETE` still there | appeared | writes `_SUCCESS`, perhaps a second time, and deletes `_INCOMPLETE` |
| after it, with the folder emptied or moved | appeared | writes nothing, and confirms the job |

An owner that has seen its files appear also remembers that while it tries again after a failure of the store. It used to forget it, and undo the COPY if a file had been taken.

**Test.** `CopyToLocationTest.norIsAFolderThatWasTakenWithItsSuccessMarker`, and `FolderPublicationTest.aCopyIsNeverUndoneOnceAConsumerHasSeenItsSuccess` with a death at each step of the first or second owner.
That class's stand-in for the catalog now keeps the new field; none of its checks changed.

**Cost.** The field `Publication.Folder.appeared`, in cluster version 5. It takes no further request.
