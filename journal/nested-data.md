# Arrays, jsonb and functions that return rows

## The problem
In eleven public bodies of PostgreSQL's SQL, row functions blocked 105 statements, arrays 67 and JSON beyond paths 51. Nested Parquet and JSON Lines could not be loaded at all.

## How an array is held
| Option | For | Against |
|---|---|---|
| Offsets and a child vector, as in Arrow and DuckDB | An element is found at once, and children get the codecs of numbers | Vectors, packed rows, hashing, sorting, pages and statistics would each need a fifth form |
| PostgreSQL's text | No new format | It is parsed at every use, and does not sort as arrays do |
| **One order-preserving string of bytes** (chosen) | No operator changed. Layouts on arrays of integers, times and texts are reused. | Finding an element reads those before it, and every use decodes |

Only the last was built. Joining two such strings joins their arrays, so `array_agg` is the existing `string_agg` of one-element arrays, with its ordering, partial states, spilling and windows.
Elements whose equal values differ, such as 1.5 and 1.50, are compared through a key, [as intervals are](real-types.md).

Casts, keys, ANY and the conversion to JSON are one mechanism, `ARRAY_MAP` or `ARRAY_ANY`: the elements of many rows become one vector, on which the ordinary kernels run. So an array gets every rule of its element's type, time zones included.

## One operator for rows
Every row function is an `Unnest` of arrays that a scalar function made, or of a count, so that a series of numbers needs no memory. The general decorrelator can plan a lateral function,
but it exchanges the arrays. So a join whose right side only unnests is stacked on its left side, and keeps its partitioning and order.

## jsonb stays text
Version 5 stored and hashed it so. Each step of a path used to make a String and a Jackson parser. Now Jackson checks a text once, with one parser for 32 KB of rows, and a stored jsonb not at all.
Parts of checked text are found by counting brackets and quotes.

## Measured
`bench features --rows 4000000`, as the workers' processor time over DuckDB's. These are single runs on a machine with four times as many busy threads as cores, where a line could differ by half between runs.
The target was 2. Before this work, the lines for JSON took 3 to 4.5.

| Met | | Missed | |
|---|---|---|---|
| array_agg | 0.4 | jsonb path, from a text | 2.5 |
| series of column | 1.0 | json path | 2.9 |
| unnest | 1.2 | array element | 3.2 |
| stored jsonb path | 1.2 | array any | 4.0 |
| json three fields | 1.6 | scan parquet list | 4.1 |
| array split and join | 1.7 | scan json lines | 5.6 |
| jsonb build, jsonb elements | 1.8 | scan parquet field | 22.8 |
| jsonb contains | 2.0 | (scan parquet, with nothing nested) | 3.4 |

A JSON text is read twice, by Jackson (about 250 ns a row) and then to find its parts. A struct's number is written as JSON, found again and parsed.
The cure for that is a scan that gives such a field as a typed column of its own, for which the planner must know the types of a struct's fields.

## What went wrong
- Looking for the end of a JSON string eight bytes at a time took 108 ms where the plain loop took 39. The strings are too short.
- `array_agg(id), array_agg(name)` without an ORDER BY would each have sorted their own values, and so paired ids with other rows' names. They now share one order.
- TRY_CAST calls kernels directly, and so skipped the check that the expression compiler puts before them: `TRY_CAST('{' AS jsonb)` gave `{}`.
- `to_jsonb(t)` of a row that an outer join had padded gave an object of nulls, where PostgreSQL gives NULL.
- The Parquet library drops the levels of a page whose lists are all equally long. Test data with varied lengths never showed that.
