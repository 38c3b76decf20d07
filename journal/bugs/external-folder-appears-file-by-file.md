# Other programs could see a part of a folder that a COPY was publishing

**Scripts.** `external-folder-appears-file-by-file`

**How it showed.** [The audit of the weaker promises](../weaker-promises.md) tried what is left of W4. A loop that listed `*.parquet` saw some of the files.

**Cause.** The files [get their names one by one](../external-output.md#publishing). Stowage's own readers heed the marker `_INCOMPLETE`, and others need not.

**Fix.** None yet. In a file system, a folder that is new or empty could be renamed into place. That has not been tried: it would be a second protocol for publishing,
and would still leave out OVERWRITE, a folder that is a mount point or the location itself, and one whose owner and permissions must stay.

**Why no fix is possible** in S3. No request creates two objects, so after the first has appeared a listing shows a part.

**Test.** The script, which is expected to fail.
