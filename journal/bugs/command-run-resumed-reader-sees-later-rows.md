# A corrected job of a resumed night reads rows that a later INSERT has added

**Scripts.** `command-run-resumed-reader-sees-later-rows`

**How it showed.** `INSERT INTO archive SELECT ... FROM t` failed on a misspelled column, and the `INSERT INTO t` after it ran. When the night was corrected and resumed, the archive got that row too.

**Cause.** `JobGraphRunner` holds back a job that only adds rows if an earlier reader is unknown, but not if it has failed or been skipped.

**Fix.** None; the bug is open. Jobs that take rows away are held back, and so are [all changes behind an unknown reader](command-run-overtakes-unknown.md).
Doing so behind a failed reader has not been tried. It should give the right rows, at the price that one failed report stops the loading of its tables until the night is resumed.

**Test.** The script, which is expected to fail.
