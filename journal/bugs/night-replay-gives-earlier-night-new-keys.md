# A replay gave an earlier night new keys

**Found by.** A model that tested nights.

**How it showed.** Running Tuesday after a mend of Monday repeated Monday's INSERT with other values of `gen_random_uuid()`, so Monday's facts lost their dimension.

**Cause.** The table as Monday's mend had left it was never published, so Tuesday's mend made it anew.

**Fix.** A mend enters the versions between two nights into the history (`InterimVersions`), and no earlier night runs again. See [the design](../night-mending.md#replaying-only-on-evidence).

**Test.** `NightReplayTest.theNextNightGoesOnFromWhatTheMendHasLeft`. `MendKeepsOtherNightsTest.generatedKeysStillJoinAfterEachNightHasRunAgain` also runs the first night once more.

**Cost.** One more kept version of a table for each night that a mend runs or replays.
