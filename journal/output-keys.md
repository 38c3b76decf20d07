# Partitioning an output for its readers

**Decision.** Where a write without a declared layout has an exchange anyway, that exchange routes by those of its keys that readers of
earlier such tables have wanted. Readers never cause an exchange.

## The problem
`GROUP BY customer, day` is exchanged on both columns, and its output is recorded so. A later job that needs each customer's rows together
must exchange it again, although routing the first exchange by customer alone would have moved the same rows. The optimizer already did this
for a declared layout and for an operator further up in the same job. It knew nothing of later jobs.

## Who the readers are
Jobs record their exchanges over scans (`WorkloadLayoutProfile`). Nightly outputs often have a new name each night, so a table's name cannot connect
it with its predecessors. The list of its column names does. A wrong match costs little, since it only chooses among exchanges that move the same rows.

## How much they may change
| Option | Outcome |
|---|---|
| Lay every output out for its readers | Rejected. Done by hand for the freight output that is exchanged most, it made the night exchange 4% more. It would also move rows that the naive plan does not. |
| Charge a write the full cost of its readers' exchanges | Not built. A join with a large output would give up a local plan in order to get an exchange. |
| **Break ties** | Built. `ExpectedDownstreamKeys` offers each exchange again on each reader's subset of its keys. A routing is charged for the readers that it does not serve, but always less than no routing at all. |

The cost of skew is far larger than this charge, so a key with too few values is still rejected for a large job.

## What it gains
In `OutputReaderKeysTest` the second night's writer moves exactly as many bytes as the first night's, and its reader moves none. The freight night
gains next to nothing: when 160 of its jobs were run again, with the history of the first run, they shuffled 0.1% less. Most of its outputs that are
exchanged again were computed in place, on a stored key.

A reader that is served records no exchange. So two readers that want different keys take turns, each time that the other's bytes have added up to more.
