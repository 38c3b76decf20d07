# OWNER TO escaped `max_stored_bytes`

**Found by.** A model that tested rights.

**How it showed.** A member stored without bound by giving each table to her role.

**Cause.** A change of owner asked for no room, which was right while only superusers could make one.

**Fix.** Unless a superuser gives it, the new owner needs room for the table and the versions that its retention keeps. A transaction's copy with another owner counts in full.

**Test.** `RolesTest.aMemberGivesHerRoleOnlyWhatFitsItsLimit` and `theVersionsThatARetentionKeepsAreGivenWithTheirTable`
