# What Calcite does for us, and where it is overruled

**In short.** Calcite parsed and decorrelated queries without being told their types, and was removed after it had to be overruled
in eight places.

Calcite has since been removed: see [sql-front-end.md](sql-front-end.md). This entry is the record of the first front end.

## The problem
Queries must mean what they mean in PostgreSQL, and their plans must leave join keys and sort keys as bare columns, or the
optimizer cannot see a layout. Calcite has its own types, coercions, simplifier and constant executor, and they follow other rules.

## The choice: Calcite is not told the types
Calcite parses, resolves scopes, checks grouping and windows, builds the relational tree, moves subqueries out of expressions,
and decorrelates the hard cases. It is told that every column is a nullable BIGINT, and every constant, operator and function
reaches it as an opaque call (`sql.calcite`). Real types are worked out once, by PostgreSQL's rules (`sql.typing`), while its tree
is turned into ours. So it has nothing to coerce, fold or simplify, and none of its functions can be called.

The other way, to teach Calcite our types through its type system, coercion and operator table, was **not tried**. It was rejected
by reasoning: each rule would exist twice, once for Calcite and once for the casts in our plan, and its simplifier would still be
free to act on what it believed. The price is that a type error found in a construct that Calcite built (the two sides of a UNION,
or of `IN (subquery)`) points at the start of the query, not at the faulty expression.

## Subqueries: our own pull-up first, the general decorrelator second
`TopDownGeneralDecorrelator` joins the subquery to the distinct outer values, and so reads the outer query again. Its shortcut
for equalities is switched off by opaque comparisons, on purpose: by its source, it keeps one inner column for each outer one, which
loses a condition in `x = o.k AND y = o.k`, and it substitutes a column whose type may differ. (Read, not run.) Instead `PullUp`
lifts correlated conditions into the join, through aggregates, windows and limits where they are equalities. Only if that fails
does the decorrelator run, on an outer query that is filtered first and computed once.

Scans (of tables or of a shared subplan) in the normalized plan:

| TPC-H query | 2 | 4 | 17 | 20 | 21 | 22 |
|---|---|---|---|---|---|---|
| General decorrelator only, without its shortcut | 12 | 3 | 6 | 9 | 10 | 5 |
| Pull-up first; equals the tables in the text | 9 | 2 | 3 | 5 | 6 | 3 |

## Where Calcite 1.42 had to be overruled
| What it does | How we knew | What we do |
|---|---|---|
| A subquery in HAVING or the select list of a grouped query may read **the wrong outer column**: it is numbered as in FROM, not as in the groups | Random queries gave wrong rows | Placeholders, resolved after conversion (`GroupedRow`) |
| The decorrelator loses the row of an aggregate over no rows unless it sees a COUNT or a tell-tale projection | Read in its source; without the guard 6 of 2,000 random queries fail, and so does a plain `LATERAL (SELECT sum ...)` | Add a COUNT |
| It misses outer columns in `outer.x IN (correlated subquery)` | 53 of 3,000 random queries failed; those looked at threw NullPointerException there, and this fix cleared all 53 | Project them first |
| It takes an aggregate's keys not to move | Read in its source; 0 of 2,000 fail without the guard | A projection, to be safe |
| It writes null-safe equality as an OR, which turned NOT IN into a nested loop | Seen in a plan | Collapse it again |
| The validator wants outer columns in GROUP BY, and refuses a subquery's window in HAVING | Random queries were refused | Both checks are bypassed there |
| Babel reads `a / b::int` as `(a / b)::int` | Read in its source | `::` becomes a call before parsing (`TextFileDialect`) |
| USING becomes COALESCE even for inner joins, which hides the key | Read in its source | We turn USING into ON (`FromColumns`) |

## How it was checked
- 20,000 random queries with nested, correlated subqueries, interpreted before and after normalization, against DuckDB 2.0: five
  differed. PostgreSQL 15 gave our answer for all five (three are EXISTS over a RIGHT JOIN, two a NULL before NOT IN of nothing).
  The tests run the first 400; `-Dqueries=N` runs more, and will meet those five.
- `meanings.txt` was run once through PostgreSQL 15. 23 of 29 cases were equal as text. The rest: trailing zeros of quotients (2),
  `1e100` is a DOUBLE here, a cast to VARCHAR is named `text`, `1 / 0` in a branch never taken is no error here, and the clock.
- 12,000 queries with tokens deleted or swapped: three internal errors, all from one assertion that is now a proper error.

Text to normalized plan, TPC-H, one warm thread on a busy shared machine: the median query takes 1.4 ms, the slowest 2.2 ms.
`StatementBinder.warmUp()` takes 1.9 s; the first Q21 after it still takes 145 ms.

## Wrong guesses
- That `||` could borrow the precedence of Calcite's `<<`. LIKE then bound more tightly, and `a || 's' LIKE b` gave a text.
  Such operators now become calls before parsing.
- That the first random queries covered correlation. They passed 3,000 of 3,000 while the grouped-query fault above was there;
  it showed only once the generator also grouped the outer query.
