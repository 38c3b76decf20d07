# Other programs could see a part of a folder that a COPY was publishing

**Scripts.** `external-folder-appears-file-by-file`

**Later.** It is now a stated limit: see [publishing only goes forward](../publishing-goes-forward.md).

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

**Test.** The script, which is expected to fail. It now shows S3 too, where it takes no race.
