# Five rare forms still give another value than PostgreSQL

**Scripts.** `sql-rare-readings-differ`, which is open. [The second review](sql-second-review.md) found them. No code was tried for any; this is what a fix has to deal with.

- **A parameter without a declared type that is used twice.** PostgreSQL takes the type of its first use, and here each use reads the text. The binder goes through WHERE before the
  select list, so fixing the type at its own first use would be wrong in other statements, and would refuse `$1 IS NULL OR k = $1`, which works today.
- **Grouping sets with both `x` and `f(x)`,** and an output that the binder writes in terms of `f(x)`, as ILIKE with `lower` or `date_part` with `extract`. Keys would have to be matched
  before that. PostgreSQL itself matches within BETWEEN and implicit casts, so a rule that ignores everything that was not written would be wrong too.
- **A REAL in a list with a subquery or an aggregate.** PostgreSQL gives those the list's common type, as it does the constants.
- **A TIMESTAMPTZ literal in a prepared statement** is read in the zone of each execution. A view already keeps the zone for its literals.
- **A DEFAULT of another type than its column,** if converting it needs a zone. PostgreSQL converts it for each INSERT, and the catalog keeps only a value.
