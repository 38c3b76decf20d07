# `stowage run` started a job before the table under its view was written

**Scripts.** `command-run-misses-view-inputs`

**Found by.** The review before the fixes began.

**How it showed.** The report had the old rows if a view in between was hidden from the user, or if the table's schema had been renamed. A table's DROP overtook that of its view.

**Cause.** `system.view_inputs` ended at a hidden view. `ScriptObjectUse` did not follow the renames of schemas, and did not relate the change of a view to its inputs.

**Fix.** `system.view_inputs` looks through hidden views to the objects that the user sees, which are all that the user can write. Renames of schemas are followed. A job that changes a view, or may drop it by CASCADE,
reads its inputs. A query of system tables keeps its place in its file.

**Test.** `SchemasAndViewsTest.theInputsOfAHiddenViewAreListedIfTheUserSeesThem`, `JobDependencyGraphTest` and `RandomNightsTest`.
