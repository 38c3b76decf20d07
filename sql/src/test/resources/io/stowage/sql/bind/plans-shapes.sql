# Unused aggregates and windows go, and with them the columns that they read.
SELECT depot, most FROM (SELECT depot, max(fare) AS most, sum(km) AS km, rank() OVER (ORDER BY min(day)) AS r FROM trips GROUP BY depot) g
----
Result [depot, most]
  Project [depot, most := CAST(max AS DECIMAL)]
    Aggregate [depot] max := max(fare)
      Scan trips [depot, fare]

# Renames go, projections merge, and a key that is there twice is there once.
SELECT x, y, sum(z * 2) FROM (SELECT k AS x, k AS y, v + 1 AS z FROM a) r GROUP BY x, y
----
Result [k, k, sum]
  Aggregate [k] sum := sum(multiply)
    Project [k, multiply := (v + 1) * 2]
      Scan a [k, v]

# A union is flat, and directly under its consumer.
SELECT k + 1, count(*) FROM (SELECT k, v FROM a UNION ALL (SELECT k, k FROM c UNION ALL SELECT k, v FROM nothing)) u WHERE v > 1 GROUP BY 1
----
Result [add#1, count]
  Aggregate [add#1] count := count(*)
    UnionAll [add#1] := (add#2), (add#3), (add#4)
      Project [add#2 := a.k + 1]
        Scan a [a.k, a.v] where a.v > 1
      Project [add#3 := c.k + 1]
        Scan c [c.k] where c.k > 1
      Project [add#4 := nothing.k + 1]
        Scan nothing [nothing.k, nothing.v] where nothing.v > 1

# Windows that sort alike merge, and the others line up for one exchange.
SELECT count(*) OVER () AS everyone, sum(km) OVER (PARTITION BY day, depot) AS daily, rank() OVER (PARTITION BY depot ORDER BY fare) AS r,
  max(km) OVER (PARTITION BY depot, day) AS longest, row_number() OVER (PARTITION BY depot ORDER BY fare, id) AS n
FROM trips
----
Result [count, sum, rank, max, row_number]
  Window [] count := count(*)
    Project [row_number, rank, sum, max]
      Window [depot, day] sum := sum(km), max := max(km)
        Project [depot, km, day, row_number, rank]
          Window [depot] by [fare] rank := rank()
            Project [depot, fare, km, day, row_number]
              Window [depot] by [fare, id] row_number := row_number()
                Scan trips [id, depot, fare, km, day]

# A filter on a rank limits its window.
SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY depot ORDER BY fare) AS n FROM trips) w WHERE n < 3
----
Result [id]
  Project [id]
    Filter row_number < 3
      Window [depot] by [fare] row_number := row_number() while row_number <= 2
        Scan trips [id, depot, fare]

# Not if another of its calls looks at later rows.
SELECT * FROM (SELECT rank() OVER w AS r, lead(id) OVER w AS next FROM trips WINDOW w AS (ORDER BY fare)) t WHERE r = 1
----
Result [rank, lead]
  Project [rank, lead]
    Filter rank = 1
      Window [] by [fare] rank := rank(), lead := lead(id, 1, NULL)
        Scan trips [id, fare]

# Stacked limits merge.
SELECT k + 1 AS next FROM (SELECT k FROM a ORDER BY v LIMIT 10 OFFSET 2) l LIMIT 20 OFFSET 3
----
Result [next] by [v]
  Project [v, next := k + 1]
    Limit 7 offset 5 by [v]
      Scan a [k, v]

# A shared subplan computes only the rows and columns that some reader wants.
WITH g AS (SELECT k, v, count(*) AS n, max(v) AS unread FROM a GROUP BY k, v)
SELECT x.n, y.n FROM g x JOIN g y ON x.k = y.k WHERE x.k < 4 AND x.v = 1 AND y.v = 2
----
$0
  Aggregate [a.k, a.v] count#1 := count(*)
    Scan a [a.k, a.v] where a.k < 4 AND a.v IN (1, 2)
Result [count#2, count#3]
  Join [k#1 = k#2] -> [count#2, count#3]
    Project [k#1, count#2]
      Filter v#1 = 1
        MaterializedScan $0 [k#1, v#1, count#2]
    Project [k#2, count#3]
      Filter v#2 = 2
        MaterializedScan $0 [k#2, v#2, count#3]

# One that is left with a single reader takes that reader's place.
WITH g AS (SELECT k, count(*) AS n FROM a GROUP BY k)
SELECT n FROM g UNION ALL SELECT n FROM g WHERE 1 = 0
----
Result [count]
  Project [count]
    Aggregate [k] count := count(*)
      Scan a [k]
