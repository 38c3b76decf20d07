# A rerun refreshed a view at its old time

**Found by.** A model that tested the fixes of replays. No release had it.

**How it showed.** An unchanged night took back somebody's later REFRESH of a view that uses `now()`.

**Cause.** The night's REFRESH ran on things as they were, but with its first clock.

**Fix.** A step that takes a table as it is gets the present.

**Test.** `NightClocksTest.aRepeatedRefreshIsNotOlderThanTheOneThatItReplaces`
