# Layouts that everyday SQL used to lose

## The problem
Of 32 short jobs over tables that were all stored by `hash(id) sorted(id)`, 14 shuffled the table or left an output without that layout, which made every later job shuffle too.
The freight night has almost none of these shapes, so no benchmark showed it.

## A FULL JOIN's merged key
`USING (id)` returns `coalesce(a.id, b.id)`. Every row stays in the partition of the side that it has, so that value is routed as the inputs were, and NULLs too.

| Option | Outcome |
|---|---|
| Rewrite to an anti join and a union | Not built. It reads one input twice, and a chain of n joins 2^n times. |
| Let the join return the merged key | Not built. Every rule that assumes that a join returns only its inputs' columns would have had to learn of it, and the naive plan's rows would have changed. |
| Let claims hold expressions | Not built. Every comparison of properties would have had to match expressions. |
| Give each key a name for the merged value, which the join does not return | Built. Claims could already name dropped columns, so filters, projections and further joins pass it on with no new rule. |

The search reduces a `coalesce` pair by pair until one name is left. The checker instead asks which value each argument equals unless it is NULL, and which is NULL only if all are.
The same fact with the preserved key in place of the name covers LEFT and RIGHT joins.

A merge join returned its unmatched right rows after each batch of that input. It now puts them between the other rows, if the order is claimed. It cannot where it hashes further keys, since its table reorders those rows.

## The others
- **A lateral VALUES** was decorrelated by the general algorithm: one join with the distinct outer values for each of its rows. Its rows are now computed as columns of the outer row, and an `Expand` repeats that row.
  `Expand` had kept no order, so it learned to interleave its variants. That costs a copy of the varied columns, and is done only where the order is claimed. A total over such rows becomes an expression.
- **DISTINCT ON** under a declared layout was refused, because its ORDER BY was taken for the table's. Without a declared layout it still is, since a table that was made with ORDER BY is promised to keep it.
- **A shared WITH query** got the layout that its readers voted for at any price, so two million rows were repartitioned to lay out a thousand results. It now gets it only if that costs less than the readers' own exchanges and sorts.
- **Integers compared as text** are compared as integers. `md5` and `coalesce(id, -1)` on both sides still shuffle: the first is not injective by definition, and the second matches NULL with -1.

## The four jobs that still shuffle
| Job | By hand | Why no rule does that |
|---|---|---|
| DISTINCT ON with ORDER BY and no declared layout, over a table and over a union | QUALIFY, or a declared layout, moves nothing. | The output would no longer be in the order that was asked for. |
| `coalesce(id, -1)` on both sides | `IS NOT DISTINCT FROM` moves nothing, and keeps the layout. | It differs if one side has NULL and the other -1. Statistics can exclude that, but the checker sees only the rewritten plan, and would not tie it to the tables' versions. That is the next thing to build. |
| `md5(id::text)` on both sides | Comparing the ids moves nothing. | It differs if two ids collide, which among 2^64 values cannot be excluded. |

## A right plan that the checker refused
In `a.x = b.k AND a.y = b.k` with equal `x` and `y`, a `coalesce` equals the merged values of both keys. The checker took the first, and a re-plan had been routed by the second, so the job failed with an internal error.
The layout fuzzer found it once in about 13,000 jobs. The checker now takes all of them.

In all about 32,500 jobs have been fuzzed with this release's rules forced, 17,500 of them after that fix, where we had wanted 50,000. None answered wrongly or broke the bound on bytes.
