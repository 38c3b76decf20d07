# A REFRESH from another time zone moved the declared bounds

**Found by.** A model that read the planner's code.

**How it showed.** BOUNDS ('2024-01-02') on a TIMESTAMPTZ, declared in Tokyo, lay 14 hours later after a REFRESH from Lima.

**Cause.** The layout is kept as text, which was read in the refreshing session's zone.

**Fix.** Its bounds are read in the creator's zone, like the view's other literals.
A model that tested this suspected the same of `SUBPARTITIONED BY (at::date)`, and was right. All the clauses are now read in that zone.

**Test.** `MaterializedViewRacesTest.aRefreshFromAnotherTimeZoneKeepsTheDeclaredBounds` and `andTheDaysOfItsSubpartitions`.
