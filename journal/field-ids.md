# Changing columns without rewriting files

**Problem.** Files, layouts, statistics and plans all name a column by its position. Dropping one shifts the others, and a name that comes back must not find
its old values. Files without any ids exist already. All options were reasoned, and none was measured.

| Option | Why not, or why |
|---|---|
| Match by name | A rename loses the values, and a name that comes back finds old ones |
| Keep dropped columns as hidden placeholders, as PostgreSQL does | Positions never change, but every reader of a table's fields must skip them, and one that forgets shows dropped data |
| Ids everywhere, as in Iceberg | Touches the optimizer, the checker and every message |
| **Positions everywhere, and ids only between a field and a file** | The catalog renumbers a table once for each change, and only the file reader maps ids |

A table that was never altered has no ids: they are its positions, and its files keep their format. A new id is made from the layout version that the change
ends, so no counter is stored. A reader that expects no ids refuses a file that has them, or that has other columns. So code that loses the ids gets an error and
no wrong column.

The catalog, and not the coordinator, counts the rows that get a new column's default. An INSERT may come between planning and commit, and the
byte bound relies on those statistics.

**A wrong guess.** We meant to refuse dropping a partition key, as PostgreSQL does. But `CREATE TABLE ... AS ... GROUP BY k` records a partitioning that the user never
asked for, and in PostgreSQL `k` could be dropped from that table. The table now becomes unpartitioned, with the same files.

The layout fuzzer drops, adds again and renames columns between its jobs, and reads every file of every layout after each statement.
