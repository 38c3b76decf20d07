# A product of two NUMERICs with few places was rounded to those

**Scripts.** None; [a hunt](sql-hunt.md) found it.

**Found by.** [A hunt in SQL](sql-hunt.md).

**How it showed.** `0.1::float8::numeric * 0.1::float8::numeric` was 0, as was `$1::numeric * $2::numeric` with DOUBLEs or texts for parameters. The square of 0.125 was 0.0156 in a column that
CREATE TABLE AS had made of numbers with 34 digits. The rules for NUMERIC without a scale had caused both.

**Cause.** Places that the factors have only to spare do not add up, and a product got those of the wider factor, however few. A constant's own places counted as spare ones. Below ten places
the engine takes a product for one that the query rounds, and does not check it.

**Fix.** A cast of a constant shows the places that the constant has. A product has room for at least ten.

**Test.** `numeric.sql`, beside PostgreSQL.
