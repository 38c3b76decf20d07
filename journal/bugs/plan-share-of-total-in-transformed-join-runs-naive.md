# A share of a total under a transformed join ran again as naive

**Found by.** A model that tested the core.

**How it showed.** `kg / sum(kg) OVER ()` below a join and a GROUP BY met an internal error.

**Cause.** A window that has run has its summary for a second input, and `TransformedPlanGuard` looked for that input in the plain plan.

**Fix.** It compares the inputs that both have.

**Test.** `TransformedPlanGuardTest.aShareOfATotalIsComparedWithThePlainPlansWindow`
