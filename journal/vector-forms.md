# Vector forms and expression kernels

**In short.** There are four physical forms of vector, with precompiled kernels that never see a NULL.

Kernels are compiled ahead, so every physical form multiplies the loops that must be written, tested and warmed up on each worker.
The question was how few forms would do without giving up the speed that typed columns are for.

Figures are nanoseconds per input row from `./stowage bench kernels`, on TPC-H line items in batches of 4,096. The machine was
shared and busy: kernels that had not changed ran up to twice as fast in one run as in another. Trust only the large ratios. The
two sides of each row of the first table come from one run.

## Four forms
`long[]` for every whole number, date and short DECIMAL; `double[]`; two `long[]` for 128 bits; and text as entries with optional
codes. Narrower arrays for INTEGER and DATE would halve their memory, but were not tried: each binary kernel would need four loops.

| Choice | With | Without |
|---|---|---|
| A DECIMAL stays in 64 bits while its *values* fit, whatever its type: `price * (1 - discount) * (1 + tax)` is a DECIMAL(38,6) | 3.4 | 13 when the products need 128 bits; 26 in BigDecimal |
| Selections are lazy: keep half the rows, then read one column of nine | 1.7 | 17 to copy all nine, text included |
| A predicate of one text column runs once per dictionary entry: `mode IN ('MAIL', 'SHIP')` | 2.0 | 13 on flat text |

The first costs every consumer of a long DECIMAL a check of the form, batch by batch. The second lets a small batch keep a large
one alive, so whatever keeps a batch must `compact()` it.

## Kernels never see a NULL
`StrictFunctionEvaluator` hands a kernel only the rows without NULL arguments and scatters the results back, so some seventy
functions have no code for NULLs and cannot raise an error from one. For numbers it first lets the kernel run over the arbitrary
values stored under the NULLs too, and stops doing so at the first error. That shortcut was reasoned, not measured: line items
have no NULLs.

CASE, COALESCE, AND and OR work the same way: they narrow the batch and evaluate densely. A constant is a vector that is filled
once and shared; only comparisons have a loop for a scalar, because only they are run over a selection. Five conjuncts, as in
TPC-H's query 6, take 2.5 to 3.6.

## What the first benchmark run changed
Before and after are different runs. The "after" is the next run, in which an unchanged kernel, DECIMAL division, stayed at 21.

| Kernel | Before | After | Change |
|---|---|---|---|
| The DECIMAL expression above | 10 | 3.6 | Bound the factors' bits instead of checking each product's high word; rescale the literal 1 once. Not measured apart. |
| `LIKE '%special%requests%'` | 53 | 17 | One `String.indexOf` over the whole buffer finds the few rows worth matching. |
| Hash of 27-byte text | 29 | 16 | Read the tail as one word. The bits are the same, and now pinned by a test. |
| SUBSTRING | 33 | 18 | Step over ASCII eight bytes at a time. |

**Wrong guesses.** Searching each row eight bytes at a time was expected to be enough for LIKE; it was the slowest expression of all.
Splitting by 600 range bounds took 32, and mispredicted branches got the blame. A search without branches, level by level over all
rows, still took 21 to 25. What worked was not searching: the table of buckets that hash routing already had gives 6, and the two
routers now share it. Bounds that crowd into a few buckets fall back to the search; that case was not measured.

## How it is checked
Random expression trees over the exact, logical and conditional functions are compared with a row-at-a-time BigDecimal reference,
errors included, on vectors of every shape with arbitrary values under the NULLs. It passed at once, which proves little, so four
faults were planted: in long division, in the 128-bit overflow check, in a dictionary's NULL and in the reuse of a shared result.
It caught all four. Text and calendar functions are compared with DuckDB. The table of PostgreSQL's edge cases was written by
hand, and has not been run against a server.
