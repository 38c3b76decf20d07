# Objects with very long names from an earlier release could no longer be used

**Scripts.** None. A review read it from the code.

**Found by.** A review, by reading. Which one is not recorded.

**How it showed.** Any text that had a name of more than 1,024 characters failed with 54000. So such a table could not be read, renamed or dropped, and a view whose text
had such a name could not be read.

**Cause.** [The limit on names](limits-catalog-filled-by-names.md) was in the lexer, which also reads stored texts, and cannot tell a new name from an old one.

**Fix.** `NameLengthLimit` checks only a client's text, and accepts a long name if a schema, table, view or column that the user can see has it.

**Test.** `HostileClientTest.anObjectThatHasALongerNameAlreadyCanBeCalledByIt`.

**Cost.** A text with such a name lists the tables first, as a query of `pg_catalog` does. Second layouts are not in that list, so one with such a name goes only with its table.
