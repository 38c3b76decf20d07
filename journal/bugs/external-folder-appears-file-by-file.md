# Other programs could see a part of a folder that a COPY was publishing

**Scripts.** `external-folder-appears-file-by-file`

**Later.** It is fixed for new folders of a file system, and otherwise a stated limit: see [publishing only goes forward](../publishing-goes-forward.md).

**Found by.** [The audit of the weaker promises](../weaker-promises.md).

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried what is left of W4. A loop that listed `*.parquet` saw some of the files.

**Cause.** The files [get their names one by one](../external-output.md#publishing). Stowage's own readers heed the marker `_INCOMPLETE`, and others need not.

**Why no fix is possible** in S3. No request creates two objects, so after the first has appeared a listing shows a part. With OVERWRITE the old files must go one by one as well.

**Attempt.** In a file system, renaming a finished hidden folder into place was tried with the plain calls, but not built into Stowage:

| The folder at the URL | The rename |
|---|---|
| holds anything, be it old output, `_INCOMPLETE` or a task's pending file | fails, since it is not empty |
| is a mount point | fails, since it is busy |
| is empty, and was made for a consumer | loses its permissions, and a consumer that has it open sees no files in it |
| is missing | works |

So it can serve only a folder that does not exist yet, as a second protocol whose tasks write elsewhere and which claims nothing by a marker.

**A second attempt** was to keep the one protocol: publish into a hidden folder beside the URL, and rename that as the last step. Its calls were tried in the orders that a pause allows, again outside Stowage.
A pending file is fenced because it appears once and is discarded in one step. A folder is neither:

| Order of calls | Result |
|---|---|
| A paused owner has the hidden folder open, the next one renames it, and the first goes on to delete a file | The file is deleted from the published folder, since an open folder follows the rename. |
| A consumer takes the published folder, a late writer makes the hidden one again, and a paused owner renames it | A second folder appears, with only the late writer's file. |
| The next owner has deleted one of two files to undo the COPY, and a paused one renames the folder | Half of the output appears. |
| Somebody makes the URL's folder meanwhile, with its own permissions | The rename replaces it. Only `RENAME_NOREPLACE` prevents that, which NFS lacks. |

Each could be met by a further step, such as renaming the hidden folder away before it is undone. But that is a second fence with its own states, and the folder would gain [the doubt of a single file](external-taken-file-in-doubt.md),
since a hidden folder that is gone was either published and taken, or cleared away. It was not built: it would put definite outcomes at risk for readers that ignore `_SUCCESS`, and only in new folders of a file system.

**The third attempt is the fix** for those folders. It needs no state of its own, because the hidden folder appears with `_INCOMPLETE` and all files, which is a state of the one protocol.
The catalog notes that before `_SUCCESS` is written, so a consumer that waits for the marker causes no doubt.

| Hazard above | How `StagedFolder` meets it |
|---|---|
| A paused owner has the folder open | Only the first owner ever renames it into place, after its last change to it. |
| A late writer makes it again | Tasks write their pending files beside it. The first owner makes it once, before the catalog confirms that owner. |
| It is renamed while it is undone | It is renamed away before anything in it is deleted. |
| Somebody has made the URL's folder, or it is on NFS | `RENAME_NOREPLACE` fails, the files are moved there as pending ones, and appear one by one. |

To exchange a folder that exists for a finished one would take it from under consumers that have it open, with its permissions and with whatever others write into it meanwhile.

**Cost.** The pending files of a new folder lie in the one above it. A COPY that fails leaves no empty folder.

**Test.** `FolderPublicationTest.aNewFolderOfAFileSystemAppearsWholeOrNever` and `aFolderThatAnotherCopyHasMadeMeanwhileIsOverwritten`. The script requires new folders to be whole, and is expected to fail for folders that exist.
