# A file that was to save a table ran after the file that replaced it

**Scripts.** `night-earlier-file-saves-new-rows`

**Found by.** A model that tested nights.

**How it showed.** `run save.sql load.sql` archived the new rows, and the old ones were lost.

**Cause.** A reader always waited for a later file that replaces its input, and nothing said so.

**Fix.** The command says when it turns files round. If the table existed before the night and the earlier file appends or exports its rows, the night is refused until `--order` settles it.

**Test.** `JobDependencyGraphTest.aFileThatMayBeSavingTheOldRowsNeedsAStatedOrder`
