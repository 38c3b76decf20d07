# A job that ran as a restore ended got a restored job's outcome

**Found by.** A model that tested the fixes of history and backups.

**How it showed.** CANCEL JOB did not stop it, and its repeat succeeded without any file.

**Cause.** Since [a restore brings back jobs](night-appends-twice-after-cluster-restore.md), an unfinished one could share its id with one of those.

**Fix.** Once the restore has reserved the backup's ids, it waits four seconds for the jobs that have one, and otherwise fails. Ending them in its last step would not do:
their coordinators would still look them up by id, and find the restored outcome. For a job that has ended an instant before, the coordinator compares the time of submission, and answers 40003 if the record is another's.

**Cost.** A restore is refused beside a long job that began before it.

**Test.** The script of this name, and `ReplacedJobRecordTest`.
