# Open: rank 1.
"""Lost data: NUMERIC without a scale silently drops digits, as a column, as a cast and as a long literal.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation", where plain NUMERIC keeps every digit. The page
names the fixed scales, but a confirmed INSERT that stores another number is a loss all the same.
Shown: a column `rate numeric` stores 0.000000000012 as 0, and a row is not found by the value that was inserted.
`text::numeric` and `double::numeric` turn 1e-16 into 0. A literal of more than 38 digits becomes a DOUBLE, so two different ones are equal.
Cause: sql/.../lexer/ParsedTypeName.java, BARE_DECIMAL is DECIMAL(38,10), and the column forgets that no scale was written.
sql/.../typing/TypeCoercion.java, fittingDecimal gives 15 places. LiteralTyping.number falls back to DOUBLE. The effect is confirmed,
and the cause is read from the code.
Fix: where the user wrote no scale, keep the digits or fail with 22003. Round only to a scale that was asked for.
"""
from _sql import Number, session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE rates (id int, rate numeric)', 'INSERT INTO rates VALUES (1, 0.125)',
              'CREATE TABLE raw (t text, d float8)', "INSERT INTO raw VALUES ('0.12345678901234567890', 1e-16)")
        s.control('SELECT rate FROM rates', 0.125)
        if s.accepts('INSERT INTO rates VALUES (2, 0.000000000012)'):
            s.gives('SELECT rate FROM rates WHERE id = 2', 0.000000000012)
        if s.accepts('INSERT INTO rates VALUES (3, 0.123456789012345)'):
            s.gives('SELECT id FROM rates WHERE rate = 0.123456789012345', 3)
        s.gives_or_refuses('SELECT t::numeric FROM raw', Number('0.12345678901234567890'))
        s.gives_or_refuses('SELECT d::numeric > 0 FROM raw', 't')
        s.gives_or_refuses('SELECT 100000000000000000000000000000000000000001 - 100000000000000000000000000000000000000000', 1)


main(reproduce)
