# A job that runs as a restore ends gets a restored job's outcome (open)

**Found by.** A model that tested the fixes of history and backups.

**How it showed.** CANCEL JOB did not stop it, and its repeat succeeded without any file.

**Cause.** Since [a restore brings back jobs](night-appends-twice-after-cluster-restore.md), an unfinished one can share its id with one of those.

**Fix.** None has been tried. The earlier fix stays, because it needs no such job to double rows.

**Test.** The script of this name, which is expected to fail.
