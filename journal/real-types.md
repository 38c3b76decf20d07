# Real types for text, JSON and time

## The problem
`DataType` was a kind and two numbers. CHAR(n), VARCHAR(n) and jsonb were marks beside a TEXT, once in the binder (`TypeDetail`) and once on a stored field
(`FieldConstraints`), and an INTERVAL was three expressions that existed only while a query was bound. So an INTERVAL could not be stored or united, months were
refused in aggregates, clients saw every one of these as TEXT, and each place that forgot a mark was a wrong answer. Arrays could not be added at all.

## What was chosen
`DataType` is a sealed tree. Two ideas keep the new types out of the engine.

**A type may be held as another.** VARCHAR(n), CHAR(n), json and jsonb are held as TEXT, and TIMESTAMP(p) as TIMESTAMP. That is also how version 5 stored them, so
its files, hashes and sort orders stand, and opening an old field is one function in `TableMessageCodec`. A CAST between such types only changes the label, which the
optimizer already saw through for INTEGER and BIGINT. What changes a value is a function of its own (`FIT`, `LEFT`, `JSON_NORMALIZE`). The simplifier drops labels from
functions' arguments, so a filter has the form that it had before, and still matches the subpartitionings that older releases stored.

**Plans compare bytes, and the binder adds a key where SQL's equality is coarser.** Three types need that: INTERVAL, jsonb and BPCHAR.

| Option | For | Against |
|---|---|---|
| A key function in the binder (chosen) | No operator changes. Equal in a plan still means identical, so no rewrite has to know of these types. A group shows `min` of its members, which is the same when a task is repeated. | A layout on such a column does not spare a join or a GROUP BY its exchange |
| A form whose last bytes are not compared | Layouts would be reused | Hashing, comparing, interning, statistics and every rule that substitutes equal values would change. Stored jsonb keys are hashed by their whole text, and would need a second routing. |
| Normalize when storing | Simplest | `24 hours` would be shown as `1 day`, and is not the same when added to a TIMESTAMPTZ |

None of these was timed. The choice rests on how rarely a table is joined on a duration or a document.

**An INTERVAL is a string of 10 or 18 bytes** that begins with its span. Its span needs 74 bits and its months and days 64 more, so it fits no 128-bit form. Because the
span comes first, MIN, MAX, GREATEST, range partitions and the last key of an ORDER BY work on the value itself. A difference of timestamps has the short form.

## What it costs
Medians of five runs in ms, on 12 million rows with timestamps `a` and `b`. The two builds ran in turns on a heavily loaded machine, and an earlier
round differed by up to 60%, so only the last row is beyond the noise. The new build has other changes too.

| Query | As three expressions | As a type |
|---|---|---|
| `b - a > '1 day'` | 208 | 251 |
| `sum(extract(epoch FROM b - a))` | 201 | 214 |
| `sum(extract(hour FROM b - a))` | 268 | 212 |
| `max(b - a)` of 1,000 groups | 356 | 366 |
| `avg(b - a)` of 1,000 groups | 296 | 413 |
| `GROUP BY b - a` | 475 | 1,220 |

The key of that GROUP BY is now a string of bytes, where it was a BIGINT. [A later rule](narrow-vectors.md#smaller-changes) groups by the microseconds, and makes the INTERVAL afterwards.

## What went wrong on the way
- The first plan was to keep the fast paths in the binder, so that `b - a > '1 hour'` never built an interval. That breaks `GROUP BY b - a HAVING b - a > '1 hour'`,
  since the key is no longer a part of the condition. They are rules of the simplifier instead (`IntervalSimplifier`).
- `sum` was to be three sums of BIGINTs. But DISTINCT then applies to each part by itself, so there is one accumulator.
- A result pads a CHAR(n), and the rows of an UPDATE were planned as a result. With the mark gone they would have been stored padded. They have a root of their own now.
- The simplifier first gave `t + '0.25 s'` the type of `t`, a TIMESTAMP(0). The plan checker rejected that plan.
- Padding a CHAR(n) where its text is written would have been tidier than `rpad` in the plan, but only expressions bound how much text a batch can grow to.

## Parquet and Iceberg
Parquet's INTERVAL has unsigned parts and milliseconds. Writing text would never fail, but would come back as TEXT. We write Parquet's own type, and refuse a value that it
does not hold, naming the cast. Iceberg has no such type.
