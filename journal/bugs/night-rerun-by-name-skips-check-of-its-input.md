# A plain --rerun skipped the check of its input

**Found by.** A model that tested the fixes to nights.

**How it showed.** `--rerun bills` of Monday after Tuesday emptied Monday's subpartition.

**Cause.** Any `--rerun` counted as the answer to a warning.

**Fix.** Only `--rerun FILE:LINE`, which the message names, waives the checks of prepared inputs and lost files.

**Test.** `NightInputsTest.aRerunByTheNameOfItsTableIsCheckedToo`
