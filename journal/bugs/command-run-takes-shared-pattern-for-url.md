# `stowage run` took every text of an export that looks like a path for its target

**Scripts.** `command-run-takes-shared-pattern-for-url`, `command-run-crashes-on-long-literal`

**Found by.** A tester who tried to break [the fix for paths that begin with a sign](command-run-misses-some-paths.md), which had made it likelier.

**How it showed.** An export and the later file that replaces its table both had `LIKE '/api/%'`, or the pattern `'/$'`. The export then did not wait for that file, and wrote the old rows. And a literal of 530 KB that began with a slash overflowed the command's stack.

**Cause.** A job with a COPY was taken to write all its texts that look like URLs. Links were looked for in each, one name at a time.

**Fix.** A job writes only the targets of its COPYs. A text of over 4,096 characters is no URL.

**Test.** `JobDependencyGraphTest.aTextThatNobodyWritesToOrdersNothing`.

**Cost.** None.
