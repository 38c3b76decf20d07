# One query of tables with large definitions killed the catalog's leader

**Scripts.** None. [Many such answers at once](limits-large-answers-at-once.md) were a bug of their own.

**Found by.** [A review of the fixes to limits](limits-review.md).

**How it showed.** A user made 20 tables with a default of 6 MB each, and named them all in one SELECT. The member of 400 MB ran out of heap. The list
of overgrown tables, which coordinators ask for by themselves, could grow in the same way: it repeated one table's bounds for up to 1,000 siblings.

**Cause.** An answer was encoded twice over before its size was compared with the 64 MB of a message.

**Fix.** Its size is computed first, and one that is too large is refused with 54000. The list of overgrown tables has no bounds, which its reader never used.

**Test.** `CatalogMemoryLimitTest.anAnswerThatIsTooLargeToSendIsRefusedWithoutBeingEncoded` and `theListOfOvergrownTablesRepeatsNoBounds`.
