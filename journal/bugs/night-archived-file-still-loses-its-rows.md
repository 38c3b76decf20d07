# An archived export still lost its rows

**Found by.** A model that tested the fixes to nights.

**How it showed.** So did any file of a glob into which the night itself writes.

**Cause.** A COPY's files were not hashed, and a COPY that runs again turned the check off.

**Fix.** A folder stands for its COPY's files, and only that COPY's own target counts as present.

**Test.** `NightInputsTest.anArchivedExportIsMissedBesideTheNightsOwn`
