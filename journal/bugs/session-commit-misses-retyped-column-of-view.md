# COMMIT missed that the column of a new view had another type

**Scripts.** `session-commit-misses-retyped-column-of-view`

**Found by.** A model that tested clients.

**How it showed.** CREATE VIEW and ALTER COLUMN TYPE were both confirmed, and a view of integers took 9 for more than 10.

**Cause.** COMMIT asked only whether a used column was gone.

**Fix.** It compares the types too, and so does CREATE VIEW after its binding.

**Test.** `ViewRacesTest.aNewViewConflictsWithANewTypeOfItsColumn`
