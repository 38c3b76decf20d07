# A key does not stand for the search path that only a view's `current_schema()` reads

**Scripts.** `outcome-key-ignores-schema-of-view`

**Found by.** A review of [the fix for `current_schema()` in a statement's own text](outcome-key-ignores-declared-types.md).

**How it showed.** `INSERT INTO a.log TABLE a.here` was acknowledged under a used key and another search path, although the view gives another row there.

**Cause.** The fingerprint is made from the text, before any view is read.

**Fix.** None. Two simple ways were weighed, and both tell a true repeat 22023, whose client then loads its rows twice. Counting the path always does so for a repeat whose names need none.
Counting it if a view calls the function does so when the first sending has dropped that view. The key would have to keep the path and, apart from it, whether a view used it, at the price of one more read of the catalog for each such write. That was not built.

**Test.** The script, which is expected to fail.
