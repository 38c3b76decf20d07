# The blind planner's bound is not the naive planner's bytes (open)

**Scripts.** `plan-blind-planner-has-another-bound`

**Found by.** A model that followed the planner's leads. The fuzzer compares a blind run only with its own `naive_bytes`.

**How it showed.** A join of three tables reported 2,160,090 as `naive_bytes`, where a naive run moved 1,620,171. It moved 1,440,045 itself. In about 30 tries, no blind run moved more than a naive one.

**Cause.** A naive plan is that of one order of joins. `naive` takes the default planner's order, and `blind` chooses its own.

**Fix.** None. One line in `Optimizer.settingsForJoinOrder` would give it the same order. But that order is chosen for the stored layouts, so the planner would no longer be blind,
and every comparison with it would tilt towards the default planner.

**Test.** The script, as an expected failure.
