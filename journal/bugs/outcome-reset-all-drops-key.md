# RESET ALL took the key from its transaction, whose repeat doubled the rows

**Scripts.** None; an attack on settings found it.

**Found by.** [A later attack on the fixes to outcomes](outcome-review.md#a-later-attack-on-what-this-review-had-not-examined).

**How it showed.** `SET job_key = 'k'; BEGIN; RESET ALL; INSERT ...; COMMIT`, sent twice, inserted twice.

**Cause.** A transaction takes its key with its first job, and until then the key is a setting like any other.

**Fix.** It also takes it before a RESET ALL. `RESET job_key` still withdraws a key that has not been taken.

**Test.** `KeyOutcomesTest.resetAllDoesNotTakeTheKeyFromItsTransaction`.
