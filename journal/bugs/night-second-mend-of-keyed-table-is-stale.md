# The second mend of a table with a key was stale

**Found by.** A model that tested nights.

**How it showed.** After one user's mend, another's night that appends to the same table named an expired version, although none had expired.

**Cause.** The first mend had carried that append between two states that were never published.

**Fix.** The mend keeps the version before the append.

**Test.** `NightReplayTest.twoNightsThatShareATableWithAKeyAreMendedInTurn`
