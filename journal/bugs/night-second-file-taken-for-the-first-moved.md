# A second file was taken for the first, and undid it

**Found by.** A model that tested nights.

**How it showed.** `west.sql` ran under the name of the night that had run `east.sql`, and the rows of the east were gone.

**Cause.** A file counted as moved if two of four signs held, such as a shared CREATE ... IF NOT EXISTS and the same last name.

**Fix.** That guess is deleted. A step of a file that the command does not name is never undone, and a new step that meets its work makes the night stale.

**Test.** `NightIdentityTest.aSecondFileIsNotTheFirstMoved`

**Cost.** A file that is both moved and corrected takes `--absent undo`.
