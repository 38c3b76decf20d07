# `date_trunc` failed on a hidden row, and so told of it

**Found by.** A model that tested rights.

**How it showed.** A reader spelled out hidden rows whose time was `4713-01-01 BC`, by whether a condition with `date_trunc('decade', ...)` failed.

**Cause.** `date_trunc` counted as unable to fail, but a period may begin before the earliest day. That is also so for a month, a quarter and a year.

**Fix.** `LeakproofConditions` keeps a truncation to more than a week above the view.

**Test.** `RolesTest.truncatingTheTimeOfAHiddenRowCannotFail`

**Cost.** Such a condition no longer saves reading below a view that hides rows. A range of times does.
