# A URL whose scheme was a string of its own no longer parsed

**Scripts.** None; caused by the fix of `access-unnamed-keys-in-job-text`.

**Found by.** [A review of the later fixes about rights](access-later-review.md).

**How it showed.** `read_csv('file' || ':///day.csv')` and `read_csv(format('%s:///day.csv', 'file'))` failed with 22023.

**Cause.** The parser wanted one of the argument's strings to begin with a scheme and its colon.

**Fix.** A string that is only the scheme will do too.

**Test.** `LocationsTest.aUrlMayBePutTogetherFromItsSchemeAndTheRest`.
