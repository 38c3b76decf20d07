# A failed job whose only correction was an earlier statement failed again

**Scripts.** None; [the review](command-review.md) found it.

**Found by.** [A review of the fixes to the commands](command-review.md).

**How it showed.** An INSERT failed on a missing table. The file gained a `SET search_path` or a `CREATE TABLE` above it, and the resumed night reported the old error.

**Cause.** A job's key is made of its own words, and a key keeps its failure. The settings cannot be part of the key, since a job that is done would then run again after any new SET.

**Fix.** When a job fails, `run` notes with which edition of the files, under a key of its own. A run of another edition sends the job under its next key (`NightHistory`).
An unchanged night still repeats nothing, not even a failure. If the command is killed between the failure and its note, the failure stays until the job's own words change.

**Test.** `CommandOutcomesTest.aFailedJobRunsAgainOnlyOnceTheNightHasChanged`.

**Cost.** Each failed job adds a query that does nothing to `system.jobs`.
