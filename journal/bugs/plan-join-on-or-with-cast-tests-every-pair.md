# A join on OR tested every pair if a key had a cast that can fail

**Scripts.** `plan-join-on-or-with-cast-tests-every-pair`

**Found by.** The model that fixed [its sibling](plan-join-on-or-tests-every-pair-again.md). One that checked the changed tests reproduced it.

**How it showed.** With `::integer` on a bigint key, a join of 500,000 rows timed out after 20 s, also with `transformations = unbounded`.

**Cause.** A condition that can fail stays in a Filter above an inner join, so that no order of joins shows it more rows. The join then had nothing to search by.
Comparisons of jsonb, and casts of text to uuid, count as such conditions too. A search also gave up if one row's value failed, even where `is_number AND id = code::int` guards it.

**Fix.** A task tests such a filter within the join as well (`JoinFilterFusion`), which shows it no other pairs. `JoinBounds` computes a value only for the rows that pass the earlier tests of their own side.
Two other ways were reasoned, and not built. Computing the cast below the join adds errors. Searching by TRY_CAST hides those that PostgreSQL raises.
If a value does fail, and only a test of both rows keeps the job from failing, that build side's pairs are still all tested.

A model that tested this fix found three more shapes. A guard that stands before the OR, and an OR within a branch, are now searched too.
Two such ORs in one WHERE were [fixed later](plan-two-joins-with-casts-test-every-pair.md).

**Test.** `AdaptiveExecutionTest.aJoinSearchesKeysThatCanFail` and `aSearchedKeyFailsOnlyForPairsThatReachIt`.

**Cost.** The pairs that match are tested twice. EXPLAIN ANALYZE shows them as the join's rows.
