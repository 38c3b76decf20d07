# A REFRESH stayed done after its view had been made anew without rows

**Found by.** A model that tested the operator's tools, from the code.

**How it showed.** The view stayed unpopulated, and the exit code was 0.

**Cause.** A change to a job's own target is no correction.

**Fix.** A REFRESH runs again after any change by a session, since it loses nothing.

**Test.** `NightWatchesTest.aViewThatIsMadeAnewWithoutRowsIsRefreshedAgain`

**Cost.** It also runs again after a session's own REFRESH.
