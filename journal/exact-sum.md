# SUM of DOUBLE with the same bits under every plan

**In short.** SUM of DOUBLE is computed exactly and rounded once, so every plan gives the same bits.

Addition of doubles is not associative, and plans differ in the order and grouping of rows. Compensated summation only makes the
difference rarer. The one result that no order changes is the exact sum, rounded once. It must be cheap for each row, and small
for each group, since states are kept by the million and shipped under the byte bound.

## Options
ns a row for 2M rows, final rounding included; the best of two to five runs on a shared machine. *Prices* are cents up to
100,000. *Products* multiply three random numbers. *Wild* values are spread evenly over 200 powers of two.

| Data, groups | Plain, inexact | BigInteger | Long fixed point | Two doubles, checked | Groups that outgrew two doubles |
|---|---|---|---|---|---|
| prices, 100 | 0.5 | 33 | 5.7 | **2.1** | 0 |
| prices, 250,000 | 1.0 | 665 | 138 | **7.0** | 0 |
| products, 100 | 0.5 | 54 | 11 | **2.0** | 0 |
| products, 250,000 | 0.9 | 428 | 179 | **3.9** | 0 |
| wild, 100 | 0.4 | 56 | **11** | 16 | 100 |
| wild, 250,000 | 1.3 | 556 | 250 | **213** | 243,825 |

The long fixed-point number is the textbook's answer, and costs an object and a further cache miss for each group. We keep it as
the fallback only. A sum is two doubles: TwoSum moves the first one's rounding error into the second, and another TwoSum *checks*
that nothing was lost there. A value that fails the check goes to that group's `ArbitraryPrecisionSum`. NaN, infinities and
overflow fail the same check, so the loop has no other test. The hardware then rounds `high + low` correctly. A group is 16 bytes
in memory and 5 to 21 in an exchange.

We expected the products, whose last bits are ragged, to need the fallback now and then. No group did.

The loop waits on its loads like any other: with 500,000 groups it took 34 ns a row until states were prefetched, and 15 after,
under load (`DoubleSumBenchmark`; see [the hash table](hash-table.md)).

## Variance
Welford's method depends on order. With exact sums, the formula that textbooks warn against is safe: `n * q - s * s`, rounded once.
A square is two doubles by a fused multiply-add, so a group is four sums. It costs 8 to 9 ns a row for 100 groups and 19 to 75 for
250,000; wild data costs 53 and 608. The numerator is first tried in pairs of doubles with an error bound, and taken only if
both ends of the bound round alike; otherwise BigInteger decides. Setting that bound to zero fails the tests.

## Integers and DECIMALs
A sum is a long that may wrap around, and a count of how often it did. Values beyond 64 bits add a second such pair. Only a result
can overflow, with one exception: a state that is shipped or spilled has the result's width, so a partial sum beyond 2^127 is an
error even if later rows would have brought it back.
