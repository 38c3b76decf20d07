# The rules for inputs stopped nights for no reason

**Found by.** A model that tested the fixes to nights.

**How it showed.** `--ignore-changes` did not finish a night whose source had been mended by hand. `etl@thu` passed for a later date than `etl@fri`.

**Cause.** The rule did not know of the option, and any name with `@` counted as a date of a backfill.

**Fix.** The option waives the objection to others' writes, but not that to another night's turn. A date must look like one.

**Test.** `NightInputsTest.aNightWhoseSourceWasMendedByHandCanIgnoreThat`, and the one after it
