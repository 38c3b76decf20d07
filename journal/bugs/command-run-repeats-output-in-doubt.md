# A resumed night could run a job again whose output may exist

**Scripts.** None; [the review](outcome-later-review.md) read it from the code.

**Found by.** [A review of the later fixes to outcomes](outcome-later-review.md).

**How it showed.** In a test. A job fails before it is sent, as at a bad SET, and gets [its note](command-run-keeps-corrected-failure.md). In the corrected night it ends with "its output may exist".
The next run finds a failure and a note of another edition, and sends it under its next key. An append to Iceberg would be doubled.

**Cause.** `system.jobs` shows such a job as failed, and `NightHistory` read only its state.

**Fix.** A job that has ended with 40003 keeps its key.

**Test.** `NightHistoryTest`.
