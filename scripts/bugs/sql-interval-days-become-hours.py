# Open: rank 2.
"""Wrong answer: across a change of the clocks, a day becomes 24 hours in CASE, COALESCE, aggregates, lag, age and RANGE frames.

Promise: docs/types.md: "Adding `1 day` keeps the time on the clock". The page admits the difference for CASE, GROUP BY and aggregates, and does not mention the others.
Shown: in Berlin, noon on 30 March 2024 plus INTERVAL '1 day' is noon, but plus `CASE WHEN express THEN INTERVAL '1 day' ... END` it is 13:00.
`a + age(b, a)` is not b. The frame `RANGE INTERVAL '1 day' PRECEDING` takes in a row that is more than a day old by the clock.
Cause: sql/.../typing/IntervalArithmetic.java, unified and micros keep only an interval's microseconds, and drop its days. So do
ConditionalFunctionResolver.choose, AggregateFunctionResolver.apply, DateTimeConstructorSignatures.age and WindowPlanner.offset. The effect is confirmed, and
the cause is read from the code.
Fix: carry the days through each of these, as CASE does with months, or refuse an interval with days there when the zone has changing clocks.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run("SET TIME ZONE 'Europe/Berlin'", 'CREATE TABLE t (id int, express boolean, at timestamptz)',
              "INSERT INTO t VALUES (1, true, '2024-03-30 11:30'), (2, true, '2024-03-30 12:00'), (3, false, '2024-03-31 12:00')")
        noon = '2024-03-31 12:00:00+02'
        s.control("SELECT at + INTERVAL '1 day' FROM t WHERE id = 2", noon)
        for span in ["CASE WHEN express THEN INTERVAL '1 day' ELSE INTERVAL '3 days' END",
                     "coalesce(nullif(id, 2) * INTERVAL '1 day', INTERVAL '1 day')",
                     "greatest(INTERVAL '1 day', id * INTERVAL '1 hour')",
                     "(SELECT min(id * INTERVAL '1 day') FROM t)",
                     "age(TIMESTAMPTZ '2024-03-31 12:00', at)"]:
            s.gives_or_refuses(f'SELECT at + {span} FROM t WHERE id = 2', noon)
        s.gives_or_refuses("SELECT due FROM (SELECT id, at + lag(id * INTERVAL '1 day') OVER (ORDER BY id) AS due FROM t) q WHERE id = 2", noon)
        s.gives_or_refuses("SELECT count(*) OVER (ORDER BY at RANGE INTERVAL '1 day' PRECEDING) FROM t ORDER BY id", 1, 2, 2)


main(reproduce)
