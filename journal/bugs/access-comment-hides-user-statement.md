# A comment after CREATE or ALTER kept a mistyped password in system.jobs

**Scripts.** None; [the hunt](access-hunt.md) found it.

**Found by.** [A hunt in rights](access-hunt.md).

**How it showed.** `ALTER /* new */ USER u PASWORD 'x'` failed, and `sql_text` kept all of it.

**Cause.** A text that does not parse [is cut](access-keys-in-job-text.md) at ALTER USER only if nothing but spaces is between the words.

**Fix.** It is also cut at a comment that follows CREATE, ALTER or REPLACE.

**Test.** Two more statements in `LocationsTest.credentialsShowNowhere`.

**Cost.** Less is kept of any such text that does not parse.
