# A local cluster's commands failed, and printed the password, if that had a sign in it

**Scripts.** `access-admin-password-breaks-commands`

**Found by.** A tester of the operator's tools.

**How it showed.** With `%` or `#` in `admin_password`, `up`, `status` and `sql` ended with a stack trace that held it.

**Cause.** It was put into a URL as it is.

**Fix.** It is escaped.

**Test.** The script, which stays: it needs a local cluster's folder.

**Cost.** None.
