# A resumed night reported success although a new table should have got the rows of a job that was done

**Scripts.** None; [the review](outcome-later-review.md) found it.

**Found by.** [A review of the later fixes to outcomes](outcome-later-review.md).

**How it showed.** Under `search_path = yard, public`, an INSERT had gone to `public.t`. The file gained `CREATE TABLE t` above it. The night exited with 0, and `yard.t` stayed empty.

**Cause.** [Jobs that destroy nothing](command-run-resumed-reader-sees-later-rows.md) were allowed to change places, and CREATE TABLE is one.

**Fix.** A new object belongs before every later writer of its name, so such a night is refused.

**Test.** `CommandOutcomesTest.aNightIsRefusedIfANewTableWouldHaveTakenRowsThatAreStoredAlready`.
