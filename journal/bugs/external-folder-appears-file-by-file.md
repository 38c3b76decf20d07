# Other programs could see a part of a folder that a COPY was publishing

**Scripts.** `external-folder-appears-file-by-file`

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

So it can serve only a folder that does not exist yet, as a second protocol whose tasks write elsewhere and which claims nothing by a marker. That one case has a fix left to try.

**Test.** The script, which is expected to fail. It now shows S3 too, where it takes no race.
