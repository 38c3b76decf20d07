# Of two sendings of a keyed transaction that fail at the same moment, one gets 40003 and not the key's outcome

**Scripts.** `outcome-twin-failure-told-unknown`

**How it showed.** The promise check's seed 352, four times, with no fault. One sending got 22003, 23502 or 42501. The other got 40003, "job N, which has this key, is still running". P22 promises that it waits.

**Cause.** Read from the code: a failure is recorded under its key as a job that begins and then ends, and `KeyOutcomes.outcomeOf` does not wait for a holder that it finds in between.

**Fix.** None yet; the bug is open.

**Test.** The script, which is expected to fail.
