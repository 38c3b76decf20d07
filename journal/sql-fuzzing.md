# Fuzzing SQL text against PostgreSQL

**In short.** Random queries that have exactly one answer are compared with PostgreSQL, and shrunk through the choices that
generated them.

## The problem
A review found six queries with wrong answers and nine with false errors, after the [layout fuzzer](differential-fuzzing.md) had
passed 100,000 jobs. That fuzzer varies layouts, memory and faults, but writes its SQL in a few fixed shapes. All fifteen faults lay
between the text and the logical plan.

## What it does
`scripts/fuzz-sql` starts a PostgreSQL server of its own. Each seed is a cluster in the same process (the real session, catalog,
coordinator and two to four workers), four tables of up to seven rows with NULLs, duplicates and random layouts, and 100 queries under
random planners. Rows must be exactly equal, and in the same order where the ORDER BY is total. `SqlFuzzTest` runs 2,000 queries.

The generator was written from SQL's grammar and PostgreSQL's rules for names and grouping, without a look at our front end. It
writes only queries that have one answer and cannot fail:

| Risk | Rule |
|---|---|
| LIMIT, DISTINCT ON | The order ends with every output, so only equal rows tie |
| `row_number`, `lag`, ROWS frames | The order ends with every input column, and a SELECT has at most one such function |
| A scalar subquery with two rows | It is a total aggregate, one group, a look-up by key, a LIMIT 1, or under a CASE that counts its rows |
| Division, overflow, `sqrt`, a cast of text | Only under a CASE, FILTER, WHERE or HAVING that rules the failure out. The guard reaches into subqueries. |
| Rounding | DOUBLEs are multiples of a quarter; averages are rounded to two places |

So any error of ours is a failure. A query on which PostgreSQL raises an error is discarded, which happens to about 0.6%: mostly
an aggregate of outer columns inside a FILTER, or a constant that PostgreSQL folds in spite of its guard.

It does not write what [is refused by design](../docs/sql.md#what-is-refused), such as WITH RECURSIVE or GROUPS frames. It writes
few functions, and no TIMESTAMPs: [an earlier comparison](postgresql.md) went through those. It compares values, not types or names.

## Choices
**PostgreSQL, not DuckDB, is the reference**, because the promise is PostgreSQL's meaning, and names and guards are where the two differ.

**A query is shrunk through the choices that made it**, not through its text. Cutting text or a syntax tree can remove the ORDER BY
under a LIMIT, or the guard of a division, and then the two databases may rightly differ. Running the generator again on a simpler
tree of choices keeps every rule. Queries of 600 characters and more mostly shrink to about 100. This was reasoned; a shrinker of text
was not built.

**Each query uses a few features often**, rather than all of them rarely. In a query that uses everything, a wrong row in one corner
seldom reaches the result. At first 46% of the queries had no rows at all; such a query is now drawn once more, which leaves 28%.

**Grouping sets are checked against three references.** PostgreSQL 15 takes `a` for a constant in `WHERE a = 1 GROUP BY ROLLUP (a)
ORDER BY a DESC`, and does not sort; under DISTINCT it even drops a row. DuckDB was to decide these cases, and does. But in some
cases, such as grouping sets in a correlated subquery, it did not give the answer that we worked out by hand. There PostgreSQL is
asked again, with an `OFFSET 0` around each subquery and with copies of its `=` operators from which its planner concludes
nothing. Both counts are reported.

**Three forms were taken out of the generator** after it had run with them, because PostgreSQL 15 contradicts itself there and DuckDB did
not settle it. All are within grouping sets: a constant key (returned as NULL, but sorted as if it never were), a key with a subquery
that is repeated inside a larger expression, and two equal outputs as two keys. The faults of ours that they had shown were fixed first.

## On the old code
At 9615486, of 9,955 queries 32 were answered wrongly, 1,617 got a false error, 714 an internal error and 746 a refusal. Three were planned
for over 3 s, on a busy machine. Most wrong answers were of one kind, the repeated key. The rarer kinds took about 40,000 queries, and the
two marked * were found by drawing 400,000 and 600,000 and running only the few thousand whose text had the right keywords.
These are shrunken queries as it printed them, less some casts, aliases and parentheses:

| The review's fault | Found by itself |
|---|---|
| A filter passed into a padded side * | `SELECT p.d FROM t4 LEFT JOIN (SELECT coalesce(a, 2) AS d FROM generate_series(1, 2) m(k) LEFT JOIN t4 USING (k)) p ON true WHERE p.d IS NULL` |
| The same, with a count | `SELECT t4.a FROM t4 WHERE (SELECT count(*) FROM t4 m WHERE m.x < t4.k) IS NULL` |
| EXISTS within EXISTS in ON reads the wrong column | `... JOIN t4 ON n.a = k AND EXISTS (SELECT a FROM t3 WHERE EXISTS (SELECT t2.b FROM t2 WHERE t2.c = t4.x))`, seen as a false type error and not as wrong rows |
| Row NOT IN in ON | `SELECT t4.a FROM t4 q JOIN t4 ON q.x >= t4.c AND (q.k, q.c) NOT IN (SELECT 1, 1.0 FROM t4)` |
| A window in LATERAL * | `SELECT t4.a FROM t4 JOIN LATERAL (SELECT rank() OVER (ORDER BY t4.k) AS k FROM t1 JOIN t3 ON t1.c = t3.k AND t4.a IN (b, 3), t4) n USING (k)` |
| A repeated key | `SELECT k FROM t4 GROUP BY ROLLUP (k, k)` |
| FILTER does not guard | `SELECT max(1), min(10 / (r.a - 2)) FILTER (WHERE a <> 2) FROM t4 r` |
| CASE does not guard an IN | `SELECT CASE WHEN a <= 3 THEN 0 WHEN 7 % (t4.a - 3) IN (SELECT 1 FROM t4) THEN 1 END FROM t4` |
| Two EXISTS in ON | `SELECT t4.d FROM t4 JOIN t3 ON t4.x = b AND EXISTS (SELECT t4.a FROM t4) AND EXISTS (SELECT t4.a FROM t4 WHERE b <> 2)` |
| A correlated subquery before IN | `SELECT t4.a FROM t4 WHERE (SELECT t4.a FROM t1 WHERE k = 1) IN (SELECT 1 FROM t4)` |
| A subquery before a correlated IN | `SELECT t3.k FROM t3 WHERE (SELECT max(1) FROM t3) IN (SELECT t4.a FROM t4 WHERE x = t3.b)` |
| A window ordered by an outer column | `SELECT t3.k FROM t3 WHERE a IN (SELECT count(*) OVER (ORDER BY t3.a) FROM t4)` |
| EXISTS within IN within IN † | `SELECT p.x FROM t1 p WHERE EXISTS (SELECT t3.s FROM t3 WHERE p.a IN (SELECT t3.k FROM t4 WHERE EXISTS (SELECT t4.a FROM t4)))` |
| DISTINCT with a window | `SELECT DISTINCT max(k) OVER () AS s FROM t4 ORDER BY s` |
| DISTINCT ON with a window | `SELECT DISTINCT ON (1) t4.a FROM t4 ORDER BY 1, max(1) OVER (), a` |

† The ordinary runs did not show this one, and it took a directed search, with the generator unchanged. The old code fails on the reported query
with a NullPointerException, where it looks up the row of an outer query. Several of the other faults throw at the same line, so the shrinker was
told to keep that exception, and the queries were chosen by their text:

| Queries that were run | Drawn | Run | Threw there | What they shrank to |
|---|---|---|---|---|
| Under 900 characters, with an EXISTS inside two INs | 108,000 | 58 | 6 | Other faults: a subquery before IN, or DISTINCT ON |
| The same, without scalar subqueries, derived tables, windows or DISTINCT ON | 2.9 million | 242 | 5 | Two EXISTS in ON (2), another nesting (1), and the reported fault (2) |

The query in the table began as NOT EXISTS within NOT IN within NOT IN, and the shrinker made its outer IN an EXISTS. Varying the reported query
by hand showed that this is the same fault: it also fails with an outer EXISTS. It needs the inner IN to compare a column of the outermost query, a
subquery within that IN, and a reference from there to the query in between. The second query with this fault kept both INs.

## What it found in the new front end
| Finding | Cause |
|---|---|
| Several, in guards, grouping keys and the search's budget | See [the front end's entry](sql-front-end.md#what-the-sql-fuzzer-found) |
| The checker rejected sound plans | Its summary of a shared plan's facts lost the equality between a routing key and a returned column, and dependencies on several columns. It now keeps the first, and looks again in more detail before it rejects. |
| Planning for over 8 s | That second look at first kept up to 8,192 facts whole. Working out what determines each column is enough, and brought the query to 1.2 s. Doing that always cost a plan of 4,000 operators a quarter of its time, so it too waits for a rejection. |
| Planning without a bound | Every refused broadcast forced a new plan. Now a job stops broadcasting after 1 s of that, and a plan of over 1,000 operators is re-planned only if it must be. |
| `grouping(k)` of two equal keys | PostgreSQL takes the first in GROUP BY, and we took the first output |
| An overflow in spite of a subquery's WHERE, once in 100,000 | An overflow may cross joins, so that `a.week = b.week + 52` is a key. But decorrelation can leave the guard on another copy of the outer values. It now stays above such joins, and conditions that cannot fail are tested first. |

## The recorded runs
Each ran on fresh seeds, split over seven or eight machines of 8 cores with 7 threads each, against PostgreSQL 15.18. A machine
judged 140 to 220 queries a second. The first two were of the commits named before their last rebase.

| First seed | Commit | Judged | Wrong | False errors | Timeouts | Internal errors | Refused | Longest planning | Settled by DuckDB, by PostgreSQL asked again |
|---|---|---|---|---|---|---|---|---|---|
| 100000 | f81ed58 | 508,114 | 2 | 5 | 2 | 0 | 0 | 2.9 s | 17, 6 |
| 200000 | 606efbc | 509,135 | 0 | 1 | 1 | 0 | 4 | 8.4 s | 19, 16 |
| 300000 | 4fde0d1 | 509,170 | 0 | 0 | 5 | 0 | 0 | 2.3 s | 17, 5 |

The wrong answers, false errors and slow plans of the first two runs were fixed, as above. The two slowest queries were
timed again alone, on a busy machine: 1.2 and 1.8 s in a warm JVM, but 2.7 and 4.2 s as a cold JVM's first query.

On the code of the last run the layout fuzzer passed 125,000 jobs, in ten parts of 12,500 with seeds from 700000.

## The timeouts
**Only the first kind below has been fixed**, by [reordering outer joins](transformation-rules.md). The fuzzer counts a query that runs for 120 s as a false error, so it printed FAILED for the last run too, in which
five did. PostgreSQL answers each in under 5 s. That run's logs were not kept, so we drew the first 1,700 of its seeds again, and ran the 5,857 queries
that read a WITH query at least four times, with a limit of 20 s on a busy machine. Five exceeded it, and we read PostgreSQL's plans for them.
Only the first is known to be among the original five.

| Seed | Why PostgreSQL is quick | What we lack |
|---|---|---|
| 300277 | It turns `a LEFT JOIN (b LEFT JOIN c)` into `(a LEFT JOIN b) LEFT JOIN c`, and filters 42 million rows to none before it joins `c`. We join `c` first, which makes billions. | Reordering of outer joins |
| 300698, 301021, 301433, 301646 | One input of a join turns out to be empty, as with `n > 1` over `generate_series(1, 1)`, and it never runs the other, or stops it early. | Skipping a stage whose rows only meet an empty input |

So none has a large result. Each needs an optimization that PostgreSQL has and we do not. Within a task, a hash join with an empty build
side does stop. But stages whose inputs are ready all start together, before any is known to be empty. Skipping one would also have to be defined
for the naive plan, or the byte bound would depend on which stage ended first.

## Wrong guesses
- That a WHERE guards everything after it. In `SELECT count(*) FROM t WHERE o.k >= 2 HAVING sqrt(o.k - 2) > 0` the total has its row
  even if none passed. Stowage's error was right, PostgreSQL had escaped it by luck, and the generator was corrected.
- That a fault seen once in 100,000 queries is one fault. The overflow had four paths, and each run found another.
- That random filters over random outer joins would find the fault in nested outer joins. In 40,000 queries they did not: it takes a
  `coalesce` of a padded column, and above a second outer join a filter on just that value. The generator now knows which columns are padded.

**A run after DELETE, UPDATE, MERGE and the new types had landed** (`scripts/fuzz-sql 430000 30000 24` at 6a436a1e, on a quiet machine) passed. Of 29,816 judged
queries none was wrong, refused or failed, and the longest planning took 1.4 s.
