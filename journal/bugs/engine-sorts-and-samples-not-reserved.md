# A sort and an aggregate used memory that they had not reserved

**Found by.** A model that read the engine's code.

**How it showed.** Only in unit tests.

**Cause.** Idle cores unpacked up to six further parts of a sort, of any size. An aggregate counted the keys of one bucket in a table that it did not reserve.

**Fix.** A sort shares only small ranges, and as many as fit what it had reserved for its input. The count of keys reserves its table, and gives up if that is refused.

**Test.** `IdleCoresTest.aSortReservesTheRangesThatIdleCoresUnpackAhead` and `TableOverflowTest`.

**Cost.** A sort of few, wide rows gets less help from idle cores. That was not measured.
