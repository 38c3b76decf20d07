# Each bound relation carries its order

**Problem.** PostgreSQL passes rows from one operator to the next, so `array_agg` of an unnested array, a series or a UNION ALL has one order under every plan.
Here an aggregate sorts its entries by keys. Those were found by walking the plan's first inputs for ordinals. Four scripts showed shapes that the walk missed
([the bug](bugs/sql-collected-lists-do-not-line-up.md)).

**Options.** Only the last was built, so there are no numbers for the others.

| Option | Why not |
|---|---|
| Teach the walk more shapes | A projection has dropped the ordinal by then, and a series or a recursion never had one |
| Give tables an order too, their row ids | Every `string_agg` would depend on files and compactions, and could read no second layout |
| Always add all keys, and prune them | The rounds of a recursion cannot be pruned. Identifying rows walks all shared subplans, and adds a window for external files before decorrelation sees the plan. |
| Add positions always, and the two costly keys on demand | Chosen |

**Design.** `RelationOrder` has the keys, and says whether rows can still be tied. Sources fill it, and each clause derives its own. UNION ALL packs each input's keys
into one BYTEA, so that a thousand inputs need two columns. A statement that reads an order with deferred keys is bound a second time (`RelationOrderPlanner`).

An ordinal alone is not enough. Sorted by it, the arrays `{a,b}` and `{c,d}` of two rows are collected as `{a,c,b,d}`. So the identity of the row comes first.

A LIMIT and the client get only the order of an ORDER BY. Otherwise `SELECT * FROM generate_series(1, 1e9) LIMIT 1`, or ten rows of a union of large tables, would read all rows.
