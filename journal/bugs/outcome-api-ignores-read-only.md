# The job API ignored `transaction_read_only`

**Scripts.** None.

**Found by.** A tester of the clients and connectors.

**How it showed.** A write with that setting on was done.

**Cause.** The mode lasts for one transaction, and none is open while a session's first settings are applied.

**Fix.** A mode that is given at a session's start sets the mode's default.

**Test.** `SessionSettingsTest.aSessionThatIsReadOnlyFromItsStartCannotWrite`.

**Cost.** A SQL client that sends the mode when it connects gets a read-only session too.
