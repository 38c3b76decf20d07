# A night that was run again emptied a newer table of the same name

**Found by.** A model that tested nights.

**How it showed.** Somebody had made a table ahead of the night's target on its search path. The unchanged night deleted that table's rows.

**Cause.** The step ran again because a name had appeared, and that name had no timeline in which to find the other's write.

**Fix.** `RepeatGuard` holds a step back that would now write a name which meant nothing when it ran, or when the step that it corrects did.

**Test.** `NightIdentityTest.aNewerTableAheadOnThePathIsLeftAlone` and `andOneBehindItDoesNotMatter`
