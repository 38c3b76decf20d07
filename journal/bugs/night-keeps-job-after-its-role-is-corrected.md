# A job was kept after its SET ROLE was corrected

**Found by.** A model that tested nights.

**How it showed.** It had the rows that a view gives the former role.

**Cause.** A step's digest lacked the role.

**Fix.** It has the role. That of a step which cluster version 8 has recorded is read from its script.

**Test.** `NightIdentityTest.aCorrectedRoleMakesAnotherStep`

**Cost.** The first run of such an old night reads each step's script.
