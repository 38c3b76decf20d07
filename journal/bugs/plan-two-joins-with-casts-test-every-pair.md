# Of two joins on ORs with casts, one tested every pair

**Found by.** A model that tested [the fix for one such join](plan-join-on-or-with-cast-tests-every-pair.md).

**How it showed.** `FROM t a, t b, t c WHERE a.code::int IN (b.id, b.label) AND a.code::int IN (c.id, c.label)` timed out on 300,000 rows.

**Cause.** Conditions that can fail stayed in one Filter above all the joins, and only the last join searches by that.

**Fix.** `LinkCrossJoinsByOr` splits the inner joins into the parts that no safe condition links. While there are three or more, the first OR joins the two parts that it reads, and is tested there.
A table that a safe condition links to one of those is joined before, so it still guards the cast.

**Test.** `AdaptiveExecutionTest.eachOfSeveralJoinsSearchesAnOrThatCanFail`, with the script's sizes, and `aJoinStillGuardsSeveralOrsThatCanFail`.

**Cost.** The cast can now fail although an unlinked table is empty, as one in an equality already could. A condition of another kind that can fail, written before the ORs, still keeps them above all the joins.
