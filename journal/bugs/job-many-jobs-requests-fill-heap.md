# The exchanges of many small joins together filled every worker's heap

**Scripts.** None, since it needs 6 GB of workers and minutes. It is what was left of [`job-many-exchanges-fill-heap`](job-many-exchanges-fill-heap.md).

**Found by.** [A review of the last fixes to storage](storage-last-review.md).

**How it showed.** 48 sessions joined a table of 200,000 rows in 380 ranges to itself, on four workers of 1,500 MB and six cores, behind a link of 60 Mbit/s. 38 ran at once.
Each worker held about a million requests, and collected garbage with a full heap. After 200 s, 45 jobs had no answer.

**Cause.** Each job was just under its own limit on requests. Behind a slow link the cores are free, so every admitted job reaches its exchange before the first has ended.

**Fix.** `ExchangeRequestBudget` counts the requests of all a coordinator's jobs. The coordinators together may make as many as eight jobs at their limit. An exchange that finds no room goes through relays.

**Test.** `RelayedExchangeTest.anExchangeGoesThroughRelaysWhileOtherJobsMakeTooManyRequests`. In the case above a worker then kept 305 MB. The slow link still let only 22 jobs end in 200 s.

**Cost.** Whether an exchange is relayed can now depend on the other jobs. `shuffled_bytes` does not, but `wire_bytes` does. Exchanges of up to 1,024 requests for each worker are not counted.
