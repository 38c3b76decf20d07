# A resumed night called a job done whose spelling and search path had both changed

**Scripts.** `command-run-skips-respelled-job`

**How it showed.** The file gained a `SET search_path` and was reformatted. The night reported success, and the table of the new schema stayed empty.

**Cause.** The fix of [`command-run-cannot-resume`](command-run-cannot-resume.md) asked only whether the key's job was done. The error about the text hid that the settings differed too.

**Fix.** `run` sends the done job's own text again under the key, so that the cluster compares the settings.

**Test.** `CommandOutcomesTest.aJobIsNotCalledDoneUnderAnotherSearchPath`.
