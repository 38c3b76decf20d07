# `stowage run` dropped statements without a word

**Scripts.** `command-run-drops-statements`

**Found by.** The review before the fixes began.

**How it showed.** EXECUTE, ROLLBACK TO and DISCARD ALL were left out, SET LOCAL outlasted its transaction, and the night exited with 0.

**Cause.** The statements that were neither jobs nor refused fell through.

**Fix.** `JobFileParser` lists what a night can honour, and refuses all else with the file and the line before anything runs. SET LOCAL is sent within its transaction. A plain SET there is needed by the rest of the file.

**Test.** `JobFileParserTest.whatANightCannotHonourIsRefusedWithItsFileAndLine` and `RandomNightsTest`.
