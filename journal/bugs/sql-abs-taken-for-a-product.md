# An absolute value could fail as a product that is too small

**Scripts.** None.

**Found by.** A run of `RandomExpressionTest`.

**How it showed.** `RandomExpressionTest`, which draws a new seed each time, failed once at e988ec77, for the sample 10674726. That was caused by [the fix for products that vanish](sql-last-digits-differ.md).

**Cause.** `abs` multiplies by the sign, and so came under the new checks of a product whenever its result had fewer places than its argument.

**Fix.** It uses the product without those checks, as it did before.

**Test.** `RandomExpressionTest.anAbsoluteValueIsNotTakenForAProductThatVanishes`, which is that sample.
