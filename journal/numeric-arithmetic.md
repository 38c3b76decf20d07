# NUMERIC's arithmetic and binder

## The problem
A DECIMAL had one scale for a whole column, which the binder chose from types, constants and statistics. Over NUMERIC(38,2) columns,
`round(amount / total * budget, 2)` stored 249.90 and 280.00 where 250.00 is right. Of 400 random NUMERIC statements, 49 gave PostgreSQL's text.
Seven classes held the guesses and their exceptions, and each fix had added one. They are last in cbe1aa43.

## The choice
Each value has the scale that PostgreSQL 15 gives it, and every computed number has the type plain NUMERIC. `NumericMath` and `NumericPowers` state the
results for single values. `NumericArithmetic` gets the same ones in three ways: a loop over 64 or 128 bits where a vector has one scale, a
register of 128 bits for each row where scales differ, and BigDecimal for the rows that are left.

PostgreSQL picks the scale of a quotient from the first four-digit groups of its operands, and that of a logarithm or a power from a rough first
estimate. `NumericScales` repeats those judgements, including their roughness. The digits are then simply rounded correctly, which PostgreSQL's are
too unless a result lies within about 1e-8 of a tie. `NumericFunctionsTest` compares each function's text or SQLSTATE with a real server, on 1,296 pairs of edge
values and on random ones. With 20,000 random rows for each of its 45 cases, none differed.

Averages and variances have no accumulator of their own: they are functions of `count(x)`, `sum(x)` and `sum(x * x)`, which are exact. So they can be
split around joins and slide in windows as sums do. With DISTINCT, 2 and -2 have one square, so the squares of each sign are summed apart.

## Speed
Nanoseconds of processor time for a row of NUMERIC(12,2) columns, in vectors of 4,096 rows. Each figure is the median of three alternating runs on a machine that was
overloaded, where single runs differed by a factor of two or more. PostgreSQL's are those of `count(expression)` less those of `count(a)`, over 300,000 rows.

| Expression | cbe1aa43 | Now | PostgreSQL 15 |
|---|---|---|---|
| `a + b` | 3.6 | 3.5 | 107 |
| `a * b` | 5.0 | 4.8 | 113 |
| `a * (1 - b)` | 10 | 8.9 | |
| `a / b` | 21 | 36 | 115 |
| `round(a / b, 2)` | 3.8 | 3.8 | 143 |
| `round(a / k * b, 2)` | 38 | 53 | |
| `sqrt(a)` | 620 | 28 | 140 |
| `ln(a)` | 26,600 | 104 | 2,800 |
| `log(a)` | 31,900 | 440 | 12,800 |
| `power(a, 2)` | 5.6 | 5.6 | 86 |
| `exp(b * 0.001)` | 68, as a DOUBLE | 210 | 2,200 |
| `power(a, 0.7)` | 104, as a DOUBLE | 630 | 12,700 |

A bare quotient is slower than before, because its scale must be found for each row. What each step gained by itself:

| Step | Before | After |
|---|---|---|
| `ShortDivision`: a double's estimate and one correction, in place of long division in the register | 60 | 42 |
| No branches in choosing the quotient's scale | 42 | 36 |
| `round(a / b, n)` rounds once, where the dividend is too short for rounding twice to differ | 64 | 4 |
| `sqrt` and `ln` go from a long to two doubles and back, with no BigDecimal | 650 and 350 | 28 and 104 |
| `exp` and `power` take one step of Newton's method on that logarithm, in place of a series of big integers | 3,800 and 5,500 | 210 and 630 |
| A small constant power is a product | 176 | 6 |

Two doubles carry about 31 digits. Where they cannot tell which way a result rounds, or it needs more than 22 places, the series decides.

## What plans could have lost
The optimizer used static precisions to know that arithmetic cannot fail and that a partial sum cannot overflow. The first is now a bound on the digits
of an expression over declared columns, against the limit of 2,000. The second always holds, so sums of any NUMERIC can go below a join.

At scale 0.1, all 40 jobs of the night and all 22 queries of TPC-H were right, with the exchanges and scanned rows of cbe1aa43, and none shuffled more. The night
shuffled 20.6 MB for 21.6, and copied 10.0 MB for 10.7. Five jobs gained or lost one sort of at most 2,761 rows; the two builds also differ in other ways.

Equal values are no longer identical: `x = y` says nothing of `x::text` or `1 / x`. Every rewrite that already minded -0.0 now asks `equalValuesMayDiffer`. A subquery is
computed once for equal outer values, so where a scale can show, it is passed as one more outer value.

## What earlier releases stored
A plain NUMERIC column of version 5 is a DECIMAL(38, s) that hides some trailing zeros.

| Option | Why not, or why |
|---|---|
| The scan's column is plain, and the reader trims | The column's type would differ from its field's and its routing's, which plans check everywhere. |
| A mark in the binder, applied where a value is shown | Every consumer must remember it, and one that forgets changes a quotient's scale. |
| **The binder reads `trim_scale(column, n)`** | It is right by construction. Comparisons and the optimizer see through it as through a lossless cast, so filters still prune and joins stay in place. |

Such a column used to round quotients, and to refuse other long values. A quotient now often has 20 places, so refusing those would have stopped jobs that
insert an average. Judging by the value's length would have rounded exact products without a word. So the binder still marks what is computed from a rounding
function, for this one purpose.

Stored subpartitionings hold calls whose types declare a scale. Those round to it as before; `FormerNumericMath` keeps the three results that differ otherwise. Twenty such tables, made by
cbe1aa43, put the same rows into the same subpartitions after the upgrade.

## The fuzzer
It compares NUMERICs as text. SQL leaves open which of 1.5 and 1.50 a group, a DISTINCT or a tie shows, so only a query with such a step may differ in
trailing zeros, under a verdict of its own. A second generator has no such step and no such excuse. It nests every function, and also compares tables after CREATE TABLE AS
and UPDATE.

`scripts/fuzz-sql 1000 100000 6` judged 99,263 queries, and compared 29,798 computations and 11,926 states of tables from the second generator. 74 answers differed by a permitted choice.
The run failed, for these reasons. The eleven seeds of the first three passed after the changes; the whole run was not repeated.

| Found | Cause |
|---|---|
| One wrong answer | `JOIN ... USING` of a NUMERIC(9,2) and a plain NUMERIC showed the left side's scale, where PostgreSQL shows the side that needs no cast. Fixed. |
| One table that differed | PostgreSQL folds a constant CASE before it types a new column, and so rounds later writes. The manual states the difference, and the generator avoids it. |
| Nine doubles that differed | The fuzzer's own fault: it compared Java's text of PostgreSQL's double, and not PostgreSQL's. |
| Three plans of just over 3 s | They were made while about 90 threads waited for 32 cores, and were not examined further. |

A second run, `scripts/fuzz-sql 200000 100000 12` at 9ae51657, judged 99,311 queries, 30,000 computations and 12,000 tables, and found **no wrong answer**. It still ended as failed, for three queries that have nothing to do with digits:

| Seed | Found |
|---|---|
| 200106 | A plan of 3.6 s, on an overloaded machine. Run again with less load, it took 2.2 s. Seed 44003, from another run, still took 4.3 s then, and is a case for [cheaper planning](untuned-plans.md). |
| 200355 | A plan that is too large, refused with 54001. |
| 200995 | A scalar subquery has two rows, since two VARCHARs equal one CHAR. PostgreSQL never runs it, because it is compared with ALL of no rows. We do, and fail with 21000. |

## What went wrong
- The manual's rule, "16 significant digits", is not enough to predict any scale. `power(100, 0.5)` has 15 places only because an estimate of its logarithm to eight digits comes out a little high.
- -2^127 divided by -1 overflowed without notice in the 128-bit loop, which no value of 38 digits could reach before.
- `scale('NaN')` was 0 and not NULL in a batch that also had a NULL, because a kernel that computes the NULL rows too had its own NULLs overwritten. The fuzzer found it.
- ALTER TABLE ... SET of a table from version 5 was rejected by the plan checker, since it wrote the trimmed values. Only a cluster that the old release had made showed that.
- The catalogs' interpreter joined NUMERICs by `equals`, which tells 1 from 1.0.
