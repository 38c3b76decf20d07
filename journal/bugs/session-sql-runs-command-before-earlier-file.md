# `stowage sql` ran a -c before an earlier -f

**Scripts.** `session-sql-runs-command-before-earlier-file`

**Found by.** A model that tested clients.

**How it showed.** `-f archive.sql -c 'TRUNCATE inbox'` emptied the table first, and exited with 0.

**Cause.** All commands were put before all files.

**Fix.** They run in the order of the command line, as in psql.

**Test.** `SqlCommandInputTest.commandsAndFilesRunInTheirOrder`
