# A property of relays failed for some seeds, and its seed was random

**Found by.** The test command, in a fresh clone.

**How it showed.** `ExchangeRelayPlanTest.callsFollowTheBytesAndRelaysMeetNoFurtherWorker` failed for 41 workers with 8 KB for each pair: 1,681 calls against a bound of 1,656.

**Cause.** `PropertySeedHook` is in the tests of `model`, on which `coordinator` did not depend. The assertion was wrong, and not the plan. It counted calls and left out that relays send each byte twice. At 8 KB that costs half a call for each pair, so relays would save 205 calls there, and a stage costs 400.

**Fix.** Every module has the hook. The test tries all 8,985 inputs, where it drew 40. Nineteen exceed the bound, all at 8 KB and between 41 and 60 workers, and only there may it be exceeded, by an exchange without relays.

**Test.** That test, and `PropertySeedsTest`
