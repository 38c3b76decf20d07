# A view of a function's rows read another column

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** A view of a function that returns SETOF a table failed with XX000 after ADD COLUMN, and showed another column after a DROP and an ADD, or after two renames. So did a body with RETURN after the renames.

**Cause.** The view recorded only the function, whose rows have the table's present columns. A function's columns had no ids.

**Fix.** The view has that table as an input, and knows the call's columns as it would the table's. A body with RETURN or BEGIN ATOMIC follows the functions that it calls, and its columns while their table keeps its name. Views and functions that 0.6.0 stored have no such record and must be created again; only a changed number of columns is noticed there.
A model that tested the fix found four mistakes in it: after a swap of tables, in a body that reads such a function, where one column replaces another, and that the view's owner needed SELECT.

**Test.** `functions.sql` of `ScriptsAgreeWithPostgresTest`.

**Cost.** As in PostgreSQL, such a view stands in the way of a DROP of that table.
