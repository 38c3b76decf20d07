# NUMERIC's arithmetic and binder

## The problem
A DECIMAL had one scale for a whole column, which the binder chose from types, constants and statistics. Over NUMERIC(38,2) columns,
`round(amount / total * budget, 2)` stored 249.90 and 280.00 where 250.00 is right. Of 400 random NUMERIC statements, 49 gave PostgreSQL's text.
Seven classes held the guesses and their exceptions, and each fix had added one. They are last in cbe1aa43.

## The choice
Each value has the scale that PostgreSQL 15 gives it, and every computed number has the type plain NUMERIC. `NumericMath` and `NumericPowers` state the
results for single values. `NumericArithmetic` gets the same ones in three ways: a loop over 64 or 128 bits where a vector has one scale, a
register of 128 bits for each row where scales differ, and BigDecimal for the rows that are left.
