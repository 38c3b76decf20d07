# A view that the night drops, renames or replaces hid its inputs

**Found by.** Small cases, compared with one session.

**How it showed.** A correction of its files went unnoticed. Its readers ran again beside the load of its table, and so read the old rows.

**Cause.** Only the files and the present views told what a view reads.

**Fix.** The record keeps the texts of the views through which a step has read files. A step shares a branch with the writers of what only the record knows it to read. A new reader of such a view gets all that the night writes as it was in its turn.

**Test.** `NightFormerObjectsTest`
