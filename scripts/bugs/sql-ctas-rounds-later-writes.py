# Open: rank 1.
"""Lost data: a DECIMAL column of CREATE TABLE ... AS silently rounds what later statements store in it.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation", and "A table made from a query has no
constraints". docs/changing-rows.md: UPDATE and MERGE "mean what they mean in PostgreSQL 15".
Shown: after `CREATE TABLE quotes AS SELECT 0.0 AS discount, 0::numeric AS fee, round(price) AS rounded ...`, the statement
`UPDATE quotes SET discount = 0.25, fee = 0.4` succeeds and stores 0.3 and 0. INSERT and MERGE do the same. The user never
wrote a scale, and in PostgreSQL such columns are unconstrained and keep every digit.
Cause: sql/.../bind/SinkOperatorBuilder.java, fields: a column gets the narrowest type of its expression, such as DECIMAL(1,1) for
0.0 and DECIMAL(1,0) for 0::numeric (TypeCoercion.fittingDecimal). TypeCoercion.assign then rounds to that type as if the user had
declared it. The effect is confirmed, and the cause is read from the code.
Fix: record that the scale was inferred, and then widen the column or refuse a value that it cannot hold exactly. A wider
fixed scale alone would only move the limit.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE prices (id int, price numeric(12,2))', 'INSERT INTO prices VALUES (1, 10.05)',
              'CREATE TABLE quotes AS SELECT id, 0.0 AS discount, 0::numeric AS fee, round(price) AS rounded, price * 3 AS total FROM prices')
        s.control('SELECT discount, fee, rounded, total FROM quotes', (0, 0, 10, 30.15))
        s.run('UPDATE prices SET price = 0.125')
        s.control('SELECT price FROM prices', 0.13)  # A scale that the user declared does round.
        if s.accepts('UPDATE quotes SET discount = 0.25, fee = 0.4'):
            s.gives('SELECT discount, fee FROM quotes', (0.25, 0.4))
        if s.accepts('INSERT INTO quotes (id, rounded) VALUES (2, 7.49)'):
            s.gives('SELECT rounded FROM quotes WHERE id = 2', 7.49)
        if s.accepts('MERGE INTO quotes q USING prices p ON q.id = p.id WHEN MATCHED THEN UPDATE SET total = q.total * 1.075'):
            s.gives('SELECT total FROM quotes WHERE id = 1', 32.41125)


main(reproduce)
