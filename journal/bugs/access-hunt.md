# What a new hunt in rights and security tried and found

**Found and fixed.**
- [A column's type told a view's reader the greatest hidden value](access-view-maximum-in-column-type.md).
- [A second table of hers got round the check of the search path](access-superuser-fills-exchanged-table.md).
- [Plans over other users' temporary tables](access-plans-of-temporary-tables.md) were shown to a reader of all jobs and tables.
- [A comment kept a mistyped password](access-comment-hides-user-statement.md), and [a file's header got round the limit on names](access-long-name-from-file.md).

**Attacked on a real cluster, and held.**
- Names that the binder might find although the parser has not listed them, beside a view that brings the closed table into the snapshot: WITH queries in every scope, windows, ROLLUP, VALUES, layouts' clauses, defaults,
  EXECUTE's arguments, and spellings of a stored join's own name.
- Eight views that mask a column, each under five conditions with a right guess and two wrong ones. The rows, errors and figures were the same.
- A user who may only INSERT, UPDATE and DELETE: EXPLAIN in each form, errors of constraints, whole-row references, and the system tables. No value or bound showed, but [the bounds can be probed](access-writer-probes-bounds.md).
- A schema that a transaction and a superuser both create, and that the transaction then reads, drops or renames. Renaming a schema to `public`.
- 32 statements with credentials that fail in different ways, against `system.jobs`, `pg_stat_activity` and the nodes' logs.

**Only read.** `PathHandle`, `FileSystemObjectStore`, a COPY's markers, Iceberg's commits, the limiter of logins, SCRAM, tokens, the job API, the console's files, the modes of backups, and every use of a table's
statistics outside the optimizer. Nothing more was found. The original scripts on these subjects were run again, and hold. [A review](access-last-review.md) attacked most of them afterwards.

**Cleared.**
- A comment is kept with its statement, also one in which an old password was left. It is text that the user wrote, like any string in a query.
- A view that leaves out a column returns the rows in their stored order, which may be that column's. PostgreSQL's do too. To shuffle them would end the reuse of layouts through views, so docs/security.md says it.
- The reviews of rights leave no other lead open. The quotas, which they did not try, were run only by their script.
