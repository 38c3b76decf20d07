# Constants are folded, and pruning sees column op literal.
SELECT id FROM trips WHERE day < DATE '2024-01-31' + INTERVAL '1' MONTH AND fare BETWEEN 6 - 0.5 AND 2 * 6
----
Result [id]
  Project [id]
    Scan trips [id, fare, day] where day < DATE '2024-02-29' AND fare >= 5.50 AND fare <= 12.00

# A cast around a column goes, and a literal between two of its values is rounded the right way.
SELECT id FROM trips WHERE day >= TIMESTAMP '2024-02-01 12:00' AND id < 2.5 AND fare > 1.005
----
Result [id]
  Project [id]
    Scan trips [id, fare, day] where day >= DATE '2024-02-02' AND id <= 2 AND fare >= 1.01

# A constant that fails stays, in case no row reaches it.
SELECT CASE WHEN k > 100 THEN 1 / 0 ELSE 0 END AS x FROM a
----
Result [x]
  Project [x := CASE WHEN k > 100 THEN 1 / 0 ELSE 0 END]
    Scan a [k]

# A false filter empties what it can.
SELECT a.k, e.v FROM a LEFT JOIN (SELECT * FROM b WHERE 1 = 0) e ON a.k = e.k
----
Result [k, v]
  Project [k, v := NULL]
    Scan a [k]

# Only conditions on keys pass an aggregate.
SELECT * FROM (SELECT k + 1 AS next, count(*) AS n FROM a GROUP BY k) g WHERE next > 2 AND n > 1
----
Result [next, count]
  Project [count, next := k + 1]
    Filter count > 1
      Aggregate [k] count := count(*)
        Scan a [k] where k + 1 > 2

# One group has both -0.0 and 0.0, so a condition that can tell them apart stays above it.
SELECT * FROM (SELECT km, count(*) AS n FROM trips GROUP BY km) g WHERE km < 9 AND km::text = '0'
----
Result [km, count]
  Filter CAST(km AS TEXT) = '0'
    Aggregate [km] count := count(*)
      Scan trips [km] where km < 9

# Only conditions on keys pass a window.
SELECT * FROM (SELECT k, v, sum(v) OVER (PARTITION BY k) AS total FROM a) w WHERE k = 1 AND v = 2
----
Result [k, v, sum]
  Filter v = 2
    Window [k] sum := sum(v)
      Scan a [k, v] where k = 1

# Nothing passes a limit.
SELECT * FROM (SELECT k FROM a ORDER BY k LIMIT 3) l WHERE k > 1
----
Result [k] by [k]
  Filter k > 1
    Limit 3 by [k]
      Scan a [k]

# A filter drops the branches of a union that cannot pass it.
SELECT k FROM (SELECT k, 'a' AS tag FROM a UNION ALL SELECT k, 'c' FROM c) u WHERE tag = 'c' AND k > 1
----
Result [k]
  Scan c [k] where k > 1

# A filter drops the grouping sets that cannot pass it.
SELECT k, v, count(*) FROM a GROUP BY GROUPING SETS ((k, v), (k), (v)) HAVING k = 1
----
Result [k, v, count]
  Project [k, v, count]
    Aggregate [k, v, grouping_set] count := count(*)
      Expand [] [k, v, grouping_set] := (a.k, a.v, 0), (a.k, NULL, 1)
        Scan a [a.k, a.v] where a.k = 1

# A guard stays ahead of what it guards.
SELECT k FROM (SELECT * FROM a WHERE v <> 0) g WHERE 10 / v > 2
----
Result [k]
  Project [k]
    Scan a [k, v] where v <> 0 AND 10 / v > 2

# A join may be a guard too, so a division is not shown the rows without a match.
SELECT a.k FROM a, c WHERE a.k = c.k AND 10 / a.v > 2 AND a.v % 2 = 1
----
Result [a.k]
  Project [a.k]
    Filter 10 / v > 2
      Join [a.k = c.k] -> [a.k, v]
        Scan a [a.k, v] where v % 2 = 1
        Scan c [c.k]

# So may a condition that stays above an aggregate.
SELECT k FROM (SELECT k FROM a GROUP BY k HAVING count(*) > 1) g WHERE 10 / k > 2
----
Result [k]
  Project [k]
    Filter count > 1 AND 10 / k > 2
      Aggregate [k] count := count(*)
        Scan a [k]

# An OR gives up its common factors, and tells each table what it implies there.
SELECT a.k FROM a, c WHERE (a.k = c.k AND a.v = 1 AND c.v = 2) OR (a.k = c.k AND a.v = 2 AND c.v < 0)
----
Result [a.k]
  Join [a.k = c.k] where a.v = 1 AND c.v = 2 OR a.v = 2 AND c.v < 0 -> [a.k]
    Scan a [a.k, a.v] where a.v IN (1, 2)
    Scan c [c.k, c.v] where c.v = 2 OR c.v < 0

# A comparison with a literal is carried across equalities, up and down.
SELECT a.v FROM a JOIN b ON a.k = b.k JOIN (SELECT * FROM c WHERE k < 3) s ON s.k = a.k
----
Result [v]
  Join [a.k = c.k] -> [v]
    Join [a.k = b.k] -> [a.k, v]
      Scan a [a.k, v] where a.k < 3
      Scan b [b.k] where b.k < 3
    Scan c [c.k] where c.k < 3

# It is carried into the padded side of an outer join, and never out of it.
SELECT a.v, b.v FROM a LEFT JOIN b ON a.k = b.k AND b.k > 1 WHERE a.k < 4
----
Result [a.v, b.v]
  Join left [a.k = b.k] -> [a.v, b.v]
    Scan a [a.k, a.v] where a.k < 4
    Scan b [b.k, b.v] where b.k > 1 AND b.k < 4
