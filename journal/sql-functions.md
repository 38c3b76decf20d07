# Functions in SQL

[A function](../docs/sql-functions.md) is stored as a view with a flag, under its name followed by `()`.

| Option | Verdict |
|---|---|
| A store of its own in the catalog | It would need search paths, owners, grants, transactions, renames, dependencies, quotas, backups and the check for stale plans a second time |
| A view for each name, holding all overloads | Adding an overload could change what an existing view means |
| A view for each function | Chosen. The price is that there is no overloading. |

The parser notes a call of a name that is not built in as it notes a table, so one read of the catalog still brings all that a
statement needs. A function differs from a view in two ways, both as in PostgreSQL: its inputs have no ids, so that a pipeline can
drop and rebuild them, and they are read with the caller's rights.

`SqlFunctionBinder` inlines every call. Workers never see a function, and the optimizer needs no rule for one.
