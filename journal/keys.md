# Keys and CHECKs

A warehouse's DDL declares keys, dbt's contracts do, and upserts need them. Most warehouses accept a key and do not enforce it, and some
then trust it, which gives wrong answers. Here a key is enforced, and only therefore trusted. [The guide](../docs/constraints.md) says
what users see.

## A key is checked by the plan of the write

| Option | Verdict |
|---|---|
| An index for each key | A second stored structure to replicate, repair, compact, split and restore |
| An operator of its own on the workers | It would need its own spilling, exchanges and layout properties |
| Ordinary operators in the writing job | Chosen |

`ConstraintCheckPlanner` adds a window that counts each new key, a join with the stored keys, and a filter that fails the statement.
The optimizer plans them like any others. So they spill, skip files through run-time filters, and need no exchange where the key
includes the partition key. A table with a primary key and no layout is hashed and sorted by that key.

With `PRIMARY KEY (a, b)` on a table hashed by `a`, EXPLAIN ANALYZE counts:

| Write | Bytes exchanged | With `planner = naive` |
|---|---|---|
| 1,000,000 rows from a table that is partitioned alike | 0 | 36 to 54 MB |
| 1,000 new rows into 2,000,000 | 18,000, to place them | 26 MB |

The price is that a key is checked once, at the end of a statement. `UPDATE t SET id = id + 1` succeeds here, as it does in PostgreSQL
only with DEFERRABLE.

## Concurrent writers

A check is true of the version that the job pinned. So the catalog publishes an append to a table with a key only if the table's rows
are still of that version, and otherwise the statement runs again. The same holds for an ALTER TABLE that validates rows. Locks on keys
would let such writers overlap, but would put a record for each row into the catalog's log.

## A constraint is part of the table's version

`Table.constraints` is stored with the fields, so a past version, a clone and a restored table have just the constraints that were
enforced on their rows. Expressions are SQL with placeholders for fields, which survives a renamed column.

A plain index changes no result, and is not recorded. A foreign key is recorded, but is neither enforced nor trusted.

## ON CONFLICT

It is bound as a MERGE. DO NOTHING without a target and with several keys depends on the order of rows: a row that is skipped for one
key must not block a later row by another. That is computed in a fixed number of rounds, and a longer chain is refused.
