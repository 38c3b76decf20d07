# A reader of all jobs and all tables saw plans over other users' temporary tables

**Scripts.** None; [the hunt](access-hunt.md) found it.

**Found by.** [A hunt in rights](access-hunt.md).

**How it showed.** With SELECT on `system.jobs` and on ALL TABLES, she read such a plan in `system.plans`, with each operator's rows. A plan can hold values too, such as the keys that a second layout omits; none was seen on a small cluster.

**Cause.** While there was no schema beside `public`, ALL TABLES was taken for every table that a job could have read.

**Fix.** She sees another user's plan only if all its inputs were in `public`.

**Test.** More cases in `JobVisibilityTest.aJobsPlanIsKeptAndShownOnlyToThoseWhoMayReadItsTables`.
