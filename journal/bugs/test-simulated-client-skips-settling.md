# The simulation's clients did not settle their errors as the gateway does

**Scripts.** None.

**Found by.** Not recorded.

**How it showed.** It was noticed when some seeds failed with "a key had two outcomes", and was taken for their cause. It was not: `ClientSession` had settled those errors already,
and [the bug was real](outcome-compact-fails-after-its-key.md). The seeds passed afterwards only because [their course had changed](test-simulation-not-repeatable.md).

**Cause.** The gateway and the job API pass each error through `ClientSession.settle`. The simulated client stands in for the gateway, and did not do so for an error among a query's rows.

**Fix.** It settles errors too. What it checks is the same.

**Test.** The simulation.
