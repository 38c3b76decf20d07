# A COPY was confirmed with the old file, if somebody had touched that and deleted the pending one

**Scripts.** None.

**Found by.** [A review of the fixes of publishing](external-last-review.md).

**How it showed.** In a file system, the pending file was deleted and the old file's time was changed just before publishing. The COPY succeeded, and the URL had the old rows.

**Cause.** Once the pending file was gone, any new version at the URL was taken for the job's own.

**Fix.** A rename keeps a file's size and time, so they are recorded beforehand, and only they confirm the job. S3 does not tell the version beforehand. There a touch does not change it, and another
writer's file still confirms the job, which leaves the URL as if that writer had come second.

**Test.** `CopyToLocationTest.norIsItIfSomebodyHasTouchedTheOldFile`.

**Cost.** `Publication.SingleFile` has the field `own_version` (version 5).
