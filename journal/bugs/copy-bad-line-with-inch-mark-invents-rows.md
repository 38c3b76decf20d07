# A bad line with an inch mark invented rows

**Found by.** A model that tested the fixes to files, before any release had them.

**How it showed.** With MAX_BAD_LINES, a line of a quoted note was loaded as a row.

**Cause.** The refusal came at the inch mark, and reading went on at the next line end.

**Fix.** The row is split to its end first.

**Test.** `CopyFromUrlTest.aBadLineIsSetAsideWithAllLinesOfItsValues`
