# An export followed another account's link, and the shell's history was open to all

**Scripts.** None; found beside `access-symlink-race` and `access-files-open-to-all`.

**Found by.** [A later review of the fixes about rights](access-review.md).

**How it showed.** A link named `.t.parquet.unfinished` in the export's folder had `stowage export` overwrite its target with the table. `~/.stowage_history` was left to the umask, which was only read from the code.

**Cause.** The unfinished file has a known name, and was opened if it existed.

**Fix.** It is deleted, and then created anew. The history has mode 600, as psql's does.

**Test.** `ParquetExportWriterTest`, and one more check in `SqlShellTest`.
