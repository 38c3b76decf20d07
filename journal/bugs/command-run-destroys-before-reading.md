# `stowage run` moved a backup behind what destroyed its rows

**Scripts.** `command-run-destroys-before-reading`

**Found by.** The review before the fixes began.

**How it showed.** `CREATE TABLE backup AS TABLE t; CREATE OR REPLACE TABLE t ...` gave the backup the new rows. So did a DROP or a TRUNCATE, and a table of the same name in another schema.

**Cause.** A reader that was listed before a table's creation waited for that table's last writer, whatever that did and in whichever file it stood. Under a search path, names were compared without their schemas.

**Fix.** A reader never waits for its own file. Across files it waits for a creation and for what fills the table, but not for a DROP, a TRUNCATE, a rename or a DELETE of all rows; an edit counts as filling only in
the file that made the table. Names are resolved under each schema of the path. `DROP TABLE IF EXISTS` and `CREATE TABLE` in a later file may mean either order, and are refused.

A reader still waits for `CREATE OR REPLACE` in a later file, as docs/commands.md has always said. Letting the existence of the table decide would give such files last night's rows from their second night on.

**Test.** `JobDependencyGraphTest`, `CommandOutcomesTest.aTableIsSavedBeforeItsFileReplacesIt` and `RandomNightsTest`. The older cases of the first that expected an order to change within one file
asserted the bug. They now put the same statements into several files and expect the same order, but for the one with `DROP TABLE IF EXISTS`, which expects the refusal. Two more now expect further jobs to be waited for. The tutorial's night became two files for the same reason.

**Cost.** A single file that reads a table before it creates it now fails, or reads the old table, as in PostgreSQL.
