# A partitioned COPY without rows made the folder above it unreadable

**Found by.** A model that tested the feeds.

**How it showed.** The view of cold years failed with 42804 after a period that had no rows.

**Cause.** The one empty file lay in no `name=value` folder, unlike those of the other periods.

**Fix.** It is written into the folders of NULL. One that an earlier release has written must be deleted, or written again.

**Test.** `ColdYearsTest`.
