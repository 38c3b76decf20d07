# A setting that should have ended stayed in force

**Scripts.** `outcome-settings-outlive-scope`

**Found by.** The review before the fixes began.

**How it showed.** SET LOCAL outside BEGIN, a SET before ROLLBACK TO, and a SET in a message that failed all lasted, so a DELETE emptied another
schema's table.

**Cause.** Settings were saved only when a transaction needed a workspace, and not at savepoints.

**Fix.** Every message, and the messages before a Sync, are a transaction for settings. Savepoints keep them too. `SET LOCAL ... TO DEFAULT` is local.

**Test.** `SessionSettingsTest`.

**Cost.** The savepoints of a transaction may keep 4 MB of settings.
