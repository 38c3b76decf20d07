# An INSERT that left its file empty was applied twice

**Found by.** A model that tested nights.

**How it showed.** It had been moved into another file of the night, and its former file had only a comment.

**Cause.** The night's files were taken from its jobs.

**Fix.** They are the command's (`NightFiles`), and the INSERT is the same step in either file.

**Test.** `NightIdentityTest.aStatementMovesOutOfAFileThatIsLeftEmpty`
