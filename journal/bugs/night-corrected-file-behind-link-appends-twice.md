# A file that was corrected behind a link was loaded twice

**Found by.** A model that tested nights.

**How it showed.** `current` was pointed at a new release, and the same command appended again.

**Cause.** A step's file was its real path, so the old INSERT was the work of a file that had been left out.

**Fix.** A file is known by the path that the command names, made absolute, and also by its real one. Both count for a series too.

**Test.** `NightIdentityTest.aLinkThatIsPointedElsewhereStillNamesTheSameFile`
