# A reader of a materialized view was stale when a table below it changed

**Scripts.** `patch-night-sees-through-materialized-view`

**Found by.** A model that tested nights.

**How it showed.** The night could not be resumed, although nobody had refreshed the view.

**Cause.** Inputs were followed through materialized views as through plain ones.

**Fix.** They are followed only for a REFRESH.

**Test.** `NightReceiptsTest.whatChangesNoInputRunsNothingAgain`
