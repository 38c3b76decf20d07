# The advised rerun was refused

**Found by.** A model that tested nights.

**How it showed.** A stale job advised a `--rerun` that a stale job before it then held back. The summary also advised `--ignore-changes` where the SQL had changed.

**Cause.** The advice came from one obstacle, and nobody tried it.

**Fix.** `StaleAdvice` plans each command before it advises that.

**Test.** `NightEvidenceTest.noAdviceIsRefused`

**Cost.** One more plan for each advice. Only the first 20 stale jobs of a run are advised a `--rerun`.
