# Three more turns of another night went unnoticed

**Found by.** A model that tested the fixes to nights.

**How it showed.** Tuesday was billed twice if Monday's IF NOT EXISTS had made the stage, if each day had its own file, or if the day was a column's default.

**Cause.** `PreparedInputRule` passed any table that the night had made and any edit from another file, and did not look at targets.

**Fix.** Each of the night's writes is judged by itself. An edit is no correction of a table that the night edits too, and an ALTER of the target by a night of the same file counts.

**Test.** `NightInputsTest.norDoesItUseTheNextOnesStageOrDefault`, and the one after it
