# Advice lost a ledger's rows in another table

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** The advised `--rerun` of a staging table's CREATE emptied it. The COPY then loaded nothing, and a deleted file's rows left the facts.

**Cause.** A resumed COPY relies on its earlier rows, which a step that takes the table as it is comes after.

**Fix.** That step is refused, as an input is gone, unless the COPY is named too. No command is advised that would leave another job stale.

**Test.** `NightEvidenceTest.noRerunOfItsTableLosesThemInSilence`
