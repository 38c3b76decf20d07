# A recursive WITH query read a table that its user may not read

**Scripts.** `access-recursive-with-reads-closed-table`

**Found by.** A model that tested rights.

**How it showed.** The reader of a view got its whole table by `WITH RECURSIVE staff AS (SELECT * FROM staff) SELECT staff.* FROM staff, phone_book`.

**Cause.** Rights were checked on the parser's list of names, but the binder could use everything that the catalog had sent, such as the inputs of views and the target of a CREATE. The parser took `staff` for the WITH query, and the binder for the table.

**Fix.** The binder asks `StatementBindingContext.mayRead` for every table, view and function that a name comes to mean, and for the columns of a changed table. `PlanningSnapshot` allows only those whose SELECT the catalog has checked for this user. So any other disagreement between parser and binder is an error, and no leak. The name of a recursive query is also reserved within its own body (42P19).

Checking the finished plan's scans would not do: by then views and functions have been expanded, and a scan does not say whose text named it.

**Test.** `BoundNamesRightsTest`
