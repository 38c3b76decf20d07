# A COMMENT, GRANT or RENAME can miss a table that moves within the search path

**Scripts.** `job-moved-table-misses-comment`

**Found by.** The developer of [the fix for queries and writes](job-moved-table-told-missing.md), of which it is the rest.

**How it showed.** COMMENT got 42P01 while another session moved its table between two schemas of the path. The other statements were only read in the code.

**Cause.** The session resolves the name in a call of its own, and the catalog runs the statement without knowing the path.

**Attempt.** That fix does not reach statements that the catalog runs itself under a key, since it records their errors in the same step. Renames, comments, grants and COMPACT are left out
even without a key, since a transaction uses the names of some of them again at its COMMIT. A job that is taken over has no path, and a DROP ... IF EXISTS has no error to start from.
For these the catalog would have to resolve names in the command itself, which changes its log.

**Test.** The script, which is expected to fail.

**The fix, a release later.** A resolution now travels with the path and the names that were searched for. The catalog checks it in the step that uses it: the read for planning, or the command
itself. If what a name meant is gone and the path has another of that name, the catalog answers with an error code of its own and records nothing. The job resolves its names again (`MovedNameFollower`), so it needs
no session and is listed once. That replaced `SearchedNames`, which looked for "does not exist" in an error's text.

Two other ways lost. Sending ids would follow a table out of the path, where its name no longer means it. Having the catalog rewrite the names in a command cannot tell `t` from `live.t`, and would not serve jobs, which are planned from the text.

**Test.** `MovedTablesTest`, in place of the script.
