# A mend took another time zone's days for the night's

**Scripts.** `night-mend-mistakes-days-of-another-zone`

**Found by.** A model that tested nights.

**How it showed.** A table's subpartitions were declared again in Tokyo's zone. The mend then dropped Tokyo's day in place of UTC's, with rows that the night had never written.

**Cause.** The scheme of a timeline was a hash of the text of the subpartitioning, which does not have the zone.

**Fix.** The scheme hashes the bound expression, with every constant and function in it. A write that cluster version 8 recorded keeps its units only if the table has not been declared again since. A carried write is not applied by units to a copy with another scheme.

**Test.** `NightBesideOwnersTest.daysThatAreDeclaredAgainMayBeOthers`.

**Cost.** A night from before the upgrade needs the history for its mend if its table has been altered, split or regrouped since.
