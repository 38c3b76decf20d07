# Open: rank 2.
"""Broken promise: three documented differences give other values than PostgreSQL without an error, although the SQL standard allows each.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation".
Shown:
- The ORDER BY of a subquery is ignored by string_agg, by row_number() OVER () and by an outer LIMIT. PostgreSQL's manual recommends the first of these idioms.
- A DECIMAL's text has the column's scale, so 0.5 in a plain NUMERIC column gives '0.5000000000 kg', and another md5.
- `SET IntervalStyle` and `SET extra_float_digits` are accepted, and the first is even reported to the client, but neither has an effect.
Cause: sql/.../analyzer/FromClauseBinder.java, source drops BoundQuery.order; CastKernels.format writes the type's scale;
SettingDefinition.ALL takes any text for both settings. The effects are confirmed, and the causes are read from the code.
Fix: for the first, hand the subquery's order to an operator that is sensitive to it and has none of its own, or refuse the query.
Refuse the values of a setting that would change a result. The second needs a column that knows that no scale was declared.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE stops (seq int, depot text, weight numeric)', "INSERT INTO stops VALUES (1, 'b', 0.5), (2, 'c', 1), (3, 'a', 1)")
        s.control("SELECT string_agg(depot, '>' ORDER BY seq) FROM stops", 'b>c>a')
        s.gives_or_refuses("SELECT string_agg(depot, '>') FROM (SELECT depot FROM stops ORDER BY seq) q", 'b>c>a')
        s.gives_or_refuses('SELECT seq FROM (SELECT seq FROM stops ORDER BY seq DESC) q LIMIT 1', 3)
        s.gives_or_refuses('SELECT seq FROM (SELECT seq, row_number() OVER () AS n FROM (SELECT seq FROM stops ORDER BY seq DESC) q) r WHERE n = 1', 3)
        s.gives_or_refuses("SELECT weight || ' kg' FROM stops WHERE seq = 1", '0.5 kg')
        if s.accepts('SET IntervalStyle = iso_8601'):
            s.gives("SELECT INTERVAL '1 day'::text", 'P1D')
        if s.accepts('SET extra_float_digits = 0'):
            s.gives('SELECT (0.1::float8 + 0.2)::text', '0.3')


main(reproduce)
