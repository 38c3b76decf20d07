# With OVERWRITE false, a file could appear twice

**Scripts.** `external-file-without-overwrite-appears-twice`

**Found by.** A model that tested connectors.

**How it showed.** The coordinator died as the file appeared, a consumer took it, and the next coordinator published it again.

**Cause.** It was linked to its name, and only then deleted as a pending file.

**Fix.** It is renamed with RENAME_NOREPLACE. A file system without that, such as NFS, still gets a link, since a plain rename could replace a file.

**Test.** The script, which has to kill a process within a system call.
