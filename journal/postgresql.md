# Comparing the SQL with a running PostgreSQL

**In short.** Functions and types were compared with a running PostgreSQL, and constants are folded by the workers' own kernels.

## The problem
Queries must mean what they mean in PostgreSQL, but the binder and the kernels had been checked against DuckDB, which differs in
just the corners that matter, and against their authors' memory.

## What was run
PostgreSQL 15.18 with the C collation, beside binder, optimizer, job runner and workers in one process. Values, types, column names
and SQLSTATEs were compared.

| Statements | How they were made | What they found |
|---|---|---|
| 3,462 | Operators, casts and functions on 34 edge values of seven number types | NULLIF's type. No wrong value from a kernel. |
| 534 | By hand: names, literals, text, time, joins, grouping, windows, sets, subqueries | Everything else below |
| 2,000 | Random expressions with few parentheses, for precedence | Nothing, but that PostgreSQL can be a microsecond off when it divides an INTERVAL |
| 99 | TPC-DS, on tables of three rows: a test of binding and planning, hardly of answers | Nothing, but that STDDEV is a DOUBLE here |

## Wrong answers
| Query | What we did | Why |
|---|---|---|
| `FROM a, b RIGHT JOIN c` | Lost rows | Calcite parses a comma as tightly as JOIN. The tree is now regrouped, except before LATERAL, which then lost sight of `a`. |
| `n / nullif(m, 0.0)` | Divided integers | NULLIF kept its argument's own type |
| `'a b' ~ '\bb'` | True | `\b` is a backspace in PostgreSQL, and a boundary in RE2 |
| `'abc'::char`, `INTERVAL '1.5' DAY`, `'1.05 years'` | Did not cut or round | |
| `avg(x) * avg(y)` from 1e14 up | Overflowed | The product kept 24 places of two numbers that were rounded already |

What is kept different on purpose is listed in `docs/sql.md`. The cases are in `postgresql.txt`, and need no PostgreSQL.

## Constants are computed by the workers' kernels
The binder had an evaluator of its own for the easy calls, since `sql` was to depend on `model` alone. But whatever it lacked was
refused wherever a constant is needed: `generate_series(1, 7 % 4)`, and every RANGE frame over a DOUBLE. Extending it would have
derived each function twice. Now `sql` uses `columns` and runs the real kernel on one row, so a folded constant cannot differ from
a computed one.

## Choices that were reasoned, not measured
- **An INTERVAL result is sent as TEXT.** A real type would need a vector, an order, a hash and a Parquet form. Storing the text is
  refused, since it would sort wrongly in the next job.
- **Percentiles are a window and a filtered MIN**, which spill already. `string_agg` has no such form, and is refused.
- **NOT NULL and VARCHAR(n) are checked by the table writer**, through which INSERT, COPY and rewrites all pass. Keys are refused
  and not ignored: a user who declares one relies on it.

## Wrong guesses
- That the faults would be in the DECIMAL and DOUBLE kernels. They were in parsing and typing.
