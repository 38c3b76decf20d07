# The simulation's clients were told errors that no real client is told

**Scripts.** None. `scripts/simulate 100000 10000` at be4e31f9 failed for [a few seeds](../long-runs.md) with "a key had two outcomes".

**How it showed.** One sending of a key was cancelled by `statement_timeout`, and another succeeded. In the seed that could be repeated, the cancelled one was the repeat of a COMPACT.

**Cause.** The test was wrong. Since [every error settles its key first](outcome-published-key-told-failed.md), the gateway and the job API pass each through `ClientSession.settle`, which
turns such a 57014 into 40003 or makes it the key's outcome. The simulated client stands in for the gateway, and had not been changed with it.

**Fix.** It settles errors too. What it checks is the same, and the simulation now also covers the settling.

**Test.** The simulation.
