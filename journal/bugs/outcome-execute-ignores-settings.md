# A keyed EXECUTE was dropped if its arguments read a setting that had changed

**Scripts.** None; [the review](outcome-later-review.md) found it.

**Found by.** [A review of the later fixes to outcomes](outcome-later-review.md).

**How it showed.** `EXECUTE p(current_setting('my.day'))` was sent twice under one key, with two different days. Both succeeded, and only the first row was stored.

**Cause.** [The fix for `now()`](outcome-execute-of-now-told-other-job.md) let the arguments' words stand for their values. Unlike an INSERT, these can read the session's settings.

**Fix.** The key also stands for each setting that the arguments have read, with its value (`EvaluatedArguments`).

**Test.** `KeyedBatchTest.anExecuteIsAnotherJobIfItsArgumentsReadOtherSettings`.
