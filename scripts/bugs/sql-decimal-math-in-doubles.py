# Open: rank 2.
"""Wrong answer: power, log and the variances of exact numbers are computed in DOUBLEs, so floor(log(10, 1000)) is 2 and money rounds to the wrong cent.

Promise: docs/sql.md: "a query means what it means in PostgreSQL with the C collation". The page says that these functions are DOUBLEs, but
the results differ by far more than their last digit.
Shown: `floor(log(10, 1000))` is 2, `ceil(log(5, 125))` is 4, `round(power(1.15, 2), 3)` is 1.322 rather than 1.323, and the
variance of three neighbouring BIGINTs above 2^53 is 1.33 rather than 1. A quotient of DECIMALs that is below 1e-16 is 0.
Cause: sql/.../typing/MathFunctionSignatures.java, define and log (a quotient of two rounded logarithms); AggregateFunctionResolver.varianceOrStddev casts
its argument first; DecimalTypeRules.quotient fixes the places. The effect is confirmed, and the cause is read from the code.
Fix: for integer and DECIMAL arguments compute in BigDecimal, and round once at the end. The SQL standard leaves the type of these results and the
scale of a quotient to the implementation, so only the promise of PostgreSQL's meaning is broken.
"""
from _sql import session
from harness import main


def reproduce():
    with session() as s:
        s.run('CREATE TABLE t (n int, rate numeric(5,2))', 'INSERT INTO t VALUES (1000, 1.15)')
        s.control('SELECT floor(log(n)), round(rate * rate, 3) FROM t', (3, 1.323))
        s.gives_or_refuses('SELECT floor(log(10, n)) FROM t', 3)
        s.gives_or_refuses('SELECT ceil(log(5, 125))', 3)
        s.gives_or_refuses('SELECT round(power(rate, 2), 3) FROM t', 1.323)
        s.gives_or_refuses('SELECT n * 1.1 ^ 2 = 1210 FROM t', 't')
        s.gives_or_refuses('SELECT variance(x) FROM (VALUES (9007199254740992), (9007199254740993), (9007199254740994)) v(x)', 1)
        s.gives_or_refuses('SELECT rate / 30000000000000000000 > 0 FROM t', 't')


main(reproduce)
