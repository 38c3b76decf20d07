# A COPY without OVERWRITE erased the next night's export

**Found by.** A model that tested the fixes to nights.

**How it showed.** Monday's rerun replaced Tuesday's files.

**Cause.** [A fix](night-ordinary-loads-cannot-be-mended.md) had given the rerun OVERWRITE, and nights of one file may take turns.

**Fix.** Only a COPY that may itself overwrite takes turns.

**Test.** `NightInputsTest.aCopyWithoutOverwriteTakesNoTurnWithItsFolder`
