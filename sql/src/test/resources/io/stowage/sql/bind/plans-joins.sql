# A filter that rejects NULLs makes an outer join inner.
SELECT a.k FROM a LEFT JOIN b ON a.k = b.k WHERE b.v > 1 OR b.k = 3
----
Result [a.k]
  Join [a.k = b.k] -> [a.k]
    Scan a [a.k]
    Project [b.k]
      Scan b [b.k, v] where v > 1 OR b.k = 3

# One that lets them pass does not.
SELECT a.k FROM a LEFT JOIN b ON a.k = b.k WHERE coalesce(b.v, 0) = 0
----
Result [a.k]
  Project [a.k]
    Filter coalesce(CAST(v AS INTEGER), 0) = 0
      Join left [a.k = b.k] -> [a.k, v]
        Scan a [a.k]
        Scan b [b.k, v]

# An inner join above rejects them too, and a FULL join stops padding that side.
SELECT a.v, c.v FROM a FULL JOIN b ON a.k = b.k JOIN c ON c.v = b.v
----
Result [a.v, c.v]
  Join [b.v = c.v] -> [a.v, c.v]
    Join left [b.k = a.k] -> [b.v, a.v]
      Scan b [b.k, b.v]
      Scan a [a.k, a.v]
    Scan c [c.v]

# Asking for the unmatched rows is an ANTI join.
SELECT a.k FROM a LEFT JOIN b ON a.k = b.k WHERE b.k IS NULL
----
Result [a.k]
  Join anti [a.k = b.k] -> [a.k]
    Scan a [a.k]
    Scan b [b.k]

# Unless a match can have NULL there.
SELECT a.k FROM a LEFT JOIN b ON a.k = b.k WHERE b.v IS NULL
----
Result [a.k]
  Project [a.k]
    Filter v IS NULL
      Join left [a.k = b.k] -> [a.k, v]
        Scan a [a.k]
        Scan b [b.k, v]

# Null-safe equalities are keys, however they are spelled, and no key is there twice.
SELECT a.k FROM a JOIN b ON (a.k = b.k OR (a.k IS NULL AND b.k IS NULL)) AND a.v IS NOT DISTINCT FROM b.v AND b.v = a.v
----
Result [a.k]
  Join [a.k <=> b.k, a.v = b.v] -> [a.k]
    Scan a [a.k, a.v]
    Scan b [b.k, b.v]

# DECIMAL keys are brought to one scale.
SELECT id FROM trips JOIN c ON fare = c.v
----
Result [id]
  Join [fare = key] -> [id]
    Scan trips [id, fare]
    Project [key := CAST(v AS DECIMAL)]
      Scan c [v]

# A key is computed at its table, so that the three can be joined in any order.
SELECT a.v FROM a, b, c WHERE a.k = b.k AND b.v + 1 = c.v
----
Result [a.v]
  Join [key = c.v] -> [a.v]
    Join [a.k = b.k] -> [a.v, key]
      Scan a [a.k, a.v]
      Project [b.k, key := b.v + 1]
        Scan b [b.k, b.v]
    Scan c [c.v]

# Other computations move above the tree.
SELECT j.total FROM (SELECT a.k, a.v + b.v AS total FROM a JOIN b ON a.k = b.k) j JOIN c ON c.k = j.k
----
Result [total]
  Project [total := a.v + b.v]
    Join [a.k = c.k] -> [a.v, b.v]
      Join [a.k = b.k] -> [a.k, a.v, b.v]
        Scan a [a.k, a.v]
        Scan b [b.k, b.v]
      Scan c [c.k]

# An equality that can fail is a key only where the join would have none.
SELECT id FROM trips, a WHERE a.k = depot::integer
----
Result [id]
  Join [key = k] -> [id]
    Project [id, key := CAST(depot AS INTEGER)]
      Scan trips [id, depot]
    Scan a [k]

# With another key, that key guards it.
SELECT id FROM trips, a WHERE a.v = id AND a.k = depot::integer
----
Result [id]
  Project [id]
    Filter k = CAST(depot AS INTEGER)
      Join [id = v] -> [id, depot, k]
        Scan trips [id, depot]
        Scan a [k, v]

# A SEMI join with a filtered right side goes to the table that it filters.
SELECT a.v FROM a, c WHERE a.k = c.k AND c.v IN (SELECT k FROM b WHERE v > 2)
----
Result [a.v]
  Join [a.k = c.k] -> [a.v]
    Scan a [a.k, a.v]
    Join semi [c.v = b.k] -> [c.k]
      Scan c [c.k, c.v]
      Project [b.k]
        Scan b [b.k, b.v] where b.v > 2

# Without a filter it waits for the other joins.
SELECT a.v FROM a, c WHERE a.k = c.k AND c.v IN (SELECT k FROM b)
----
Result [a.v]
  Join semi [c.v = b.k] -> [a.v]
    Join [a.k = c.k] -> [a.v, c.v]
      Scan a [a.k, a.v]
      Scan c [c.k, c.v]
    Scan b [b.k]
