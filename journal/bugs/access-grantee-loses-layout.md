# A grantee lost pruning and reuse on a copy, though she could read its source

**Scripts.** None; caused by the fix of `access-granted-table-carries-bounds`.

**Found by.** [A review of the later fixes about rights](access-later-review.md).

**How it showed.** A user who could read a range table, and a table made from it, got no `pruned` scan of the second, and no rows in her job were moved to any table's ranges. So did the owner of such a table once admin had replaced it.

**Cause.** Borrowed bounds were hidden from everybody but the user who took them.

**Fix.** They are not hidden from her plans if a table that she may read shows her all of them. It must belong to their taker, to the same owner or to a superuser, or she could test a guess with a table of her own.

**Test.** `HiddenRowsTest.aReaderOfTheirSourceKeepsTheUseOfBorrowedBounds`.

**Cost.** The catalog searches its tables for each such table that she names. If the source is a third user's, or has other bounds by now, they stay hidden.
