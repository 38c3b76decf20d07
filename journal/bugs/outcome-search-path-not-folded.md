# `set_config('search_path', 'SALES', false)` did not find the schema `sales`

**Scripts.** None; [an earlier review](outcome-review.md) saw it.

**Found by.** [A later attack on the fixes to outcomes](outcome-review.md#a-later-attack-on-what-this-review-had-not-examined).

**How it showed.** Names were looked for in the path's next schema, or in a schema `"SALES"`. A path that a driver sends when it connects was read the same way.

**Cause.** SET folded its names and dropped their quotes, so the setting was read as it stood.

**Fix.** As in PostgreSQL, the setting's names are folded unless they are quoted, and SET quotes those that have capitals. So what SHOW gives can be set again.

**Test.** `SessionSettingsTest.aSearchPathIsFoldedAsInPostgresql`.

**Cost.** A connection string or an HTTP job whose path has a schema with capitals must now quote it.
