# A GRANT to the wrong user outlasted its correction

**Scripts.** `night-corrected-grant-is-not-undone`

**Found by.** A model that tested nights.

**How it showed.** The corrected night exited with 0, and both users could read the table.

**Cause.** Only writes to rows and columns were ever undone, and nothing recorded what a GRANT had changed.

**Fix.** The catalog [records each attribute that a night sets](../mends-beside-others.md), with the value that it had before. When a new step sets a grant or a comment of an object, those of withdrawn steps go back in the same command. So do those of a corrected transaction whose rows are put back. What somebody else has set since stays.

**Test.** `NightBesideOwnersTest.aCorrectedGrantOrCommentIsUndone` and `whatWasThereBeforeTheNightComesBack`.

**Cost.** A GRANT that a night made before the upgrade has no record, and stays.
