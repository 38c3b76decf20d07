# A join on OR tests every pair if a key has a cast that can fail (open)

**Scripts.** `plan-join-on-or-with-cast-tests-every-pair`

**Found by.** The model that fixed [its sibling](plan-join-on-or-tests-every-pair-again.md). One that checked the changed tests reproduced it.

**How it showed.** With `::integer` on a bigint key, a join of 500,000 rows timed out after 20 s, also with `transformations = unbounded`.

**Cause.** The whole condition stays in a Filter above a join without keys.

**Fix.** None was tried.

**Test.** The script, as an expected failure.
