# A correction under SET ROLE was added to what it corrected

**Found by.** A model that tested nights.

**How it showed.** The login did not inherit the role. Its corrected INSERT and UPDATE were applied on top of the first ones.

**Cause.** The command asked for timelines as the login, which got no writes, and took that for nothing to undo.

**Fix.** It asks in each of the night's roles too, also for views. A correction of a write that it still cannot see is stale.

**Test.** `NightIdentityTest.aLoginThatDoesNotInheritItsRoleMendsUnderIt`

**Cost.** Those questions are sent once more for each role.
