# A renamed source was not watched through a view, or in a renamed schema

**Found by.** Small cases, compared with one session.

**How it showed.** The night stayed done after the source had been corrected under its new name.

**Cause.** The check knew only the RENAME of a table, and only readers that name it.

**Fix.** It takes all that a step has read, and the RENAME of a schema. The reader is stale.

**Test.** `NightFormerObjectsTest.aRenamedSourceIsWatched`
