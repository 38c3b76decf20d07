# A second day under the first one's name deleted the first

**Found by.** A model that tested nights.

**How it showed.** A crontab ran `--night load --param DAY=...`. The second day took the first day's rows out, with the exit code 0.

**Cause.** The record had no parameters, so the second day's INSERT passed for a correction.

**Fix.** A step records a hash of each parameter. With other values, a night in which anything would be undone or added to is stale, and nothing runs. `--absent` says what is meant. [What a step is](../step-identity.md) has the design.

**Test.** `NightIdentityTest.aSecondDayUnderOneNameChangesNothingUntilTheUserSaysWhatItIs` and `norDoesAJobWithoutTheParameterRunAgainForAnotherDay`

**Cost.** To correct a mistyped parameter takes `--absent undo`. So does the first correction of a night with parameters that cluster version 8 has recorded. A step has one more stored field.
