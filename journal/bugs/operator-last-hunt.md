# What a test of the operator's procedures tried and found

It tested 3cd12ced, and 9b87dbd5 as the release before, with every node as its own process.

**Found.** Each repeated, and each passes with its trigger left out.
- *Lost data.* `replica-suspension-bars-returning-copies`: while deletion is suspended, a worker that has given up a file cannot hold it again. Repair stays at two copies or one, and `resume` can delete the last intact one.
- *Lost data.* `backup-export-replaces-other-table`: exports of `sales.orders` and `sales_orders` go to the same file, and both succeed.
- *Wrong answer.* `sql-old-subpartitions-hide-rows`: a fix changed what a regular expression captures, so filters and DELETE skip rows of an older table that is subpartitioned by one.
- *Wrong answer.* `command-night-repeats-after-upgrade`: this release's `run --night` repeats the jobs that the older command had finished. The journal had it as a cost, and no document did.
- *Hang.* `raft-disk-from-before-restore-stops-catalog`: one member of three that returns with its disk from before a restore stops the catalog.
- *Broken promise.* `backup-new-function-blocks-rollback`: at version 4, a subpartitioning can put a new function into the log, and older members then cannot start.
- *Broken promise.* `sql-old-view-cannot-be-replaced`: an unchanged CREATE OR REPLACE VIEW with `date_trunc` of a DATE fails after the upgrade.
- *Broken promise.* `replica-concurrent-drains-leave-one-machine`: two drains at once are both accepted, and writes are then refused.
- *Security.* `access-admin-password-breaks-commands`: a changed `admin_password` with `%` ends the local commands with a trace that prints it.

**Held.**
- *Under load.* Four runs had 11,567 confirmed keyed writes and 1,759 reads, which were compared with a model. They had backups, drains, emptied disks and rotations of certificates, 28 kills and pauses in the middle of those,
  and 13 restores, some with a member killed as it started. Two runs upgraded node by node, finalized, and went back by the backup; one also rolled back. No answer was wrong, and every restore gave a state from the time of its backup.
  One query of an older coordinator failed with 58030 while a worker restarted.
- *Across releases.* 211 queries gave the same rows on old, mixed and new workers. About 330 tables and views of each release were read by the other; only views differed, in 11 expressions whose results this release changed.
  Users, grants, schemas, locations and jobs were the same after a rollback by the log and by a snapshot. Each release's commands worked on the other's coordinator.
- *Sessions that outlive a restore.* Open transactions left nothing, temporary tables were reported lost, and forgotten rights, users and passwords stopped working.
- *Machines with their own secrets.* A member and a worker that missed a rotation were sent nothing, and joined once they had the file. A backup was restored after all its workers had been retired,
  onto five members at new addresses, and then onto one. A newer backup was whole after an older one had been restored by mistake. Damaged backups were refused.

**Seen, and not counted.**
- A job that ran during the backup, and was then cancelled, is run again after a restore. docs/catalog.md says that unfinished jobs are taken over, and offers no way to prevent it.
- A job that began after the backup, and runs during the restore, is told 42704, "is not in the catalog's history".

**Leads that there was no time for.**
- Other stored functions whose results a fix changed, such as rare patterns of `to_char`, and the compaction of such a table. Twenty-three usual patterns were unchanged.
- A drain of a worker with over 100,000 files while deletion is suspended may stall at `MAX_REVOKED`.
- A backup whose member freezes during the download may wait for its deadline of 30 minutes.
- A new worker that takes over another's address within six seconds.
- Not tried: true power cuts, cut links, full disks, wrong clocks, `--sql-certificate`, and a restore during a write to Iceberg or to a folder.

This is the report as it was made. [The index](README.md) says which of its finds are still open.
