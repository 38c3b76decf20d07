# DROP SUBPARTITION took other rows than a WHERE after an upgrade from version 5

**Scripts.** `upgrade-subpartition-keeps-former-digits`

**Found by.** A model that tested upgrades.

**How it showed.** Dropping `'0.5'` of `rate::numeric::text` also took the rows of `'0.50'`.

**Cause.** The stored expression still computes version 5's fixed scales, and only the corrections since version 4 were known.

**Fix.** `FormerNumericDigits` compares the stored expression with what its text means now. If the stored one has no plain NUMERIC, and the present one is a quotient or root, or shows a scale that is no longer fixed, DROP and REPLACE SUBPARTITION fail with 55000. Sums, products and rounded values go on working. A rounded quotient could still differ where it is within 1e-16 of a step; refusing `floor(price / 25)` for that would have stopped jobs that are right.

**Test.** The script stays in `scripts/bugs`, because only version 5 makes such expressions.
