# The bad lines of a replaced file were lost

**Scripts.** `csv-bad-lines-of-replaced-file-lost`

**Found by.** A model that tested external files.

**How it showed.** `import --max-bad-lines` succeeded with them in neither table.

**Cause.** Its second statement pinned the files anew.

**Fix.** It compares the files' fingerprints before the first statement and after the second, and rolls back if they differ.

**Cost.** Two more listings. A file that arrives in the folder meanwhile fails the import too.

**Test.** The script stays in `scripts/bugs`, because it must act between two statements of the command.
