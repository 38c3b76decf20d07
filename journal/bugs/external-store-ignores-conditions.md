# A store that ignores `If-Match` lets a late request delete `_SUCCESS`

**Scripts.** `external-store-ignores-conditions`, which is open.

**How it showed.** The deletion of the old `_SUCCESS` was delayed until another coordinator had finished the job, and then deleted the new one.

**Cause.** Other systems look for markers by fixed names. A deletion cannot be a pending upload that a new owner discards, so only a condition can fence it.

**Fix.** None. The deletion names the marker's ETag, which s3proxy honours and Amazon documents. A COPY whose own `_INCOMPLETE` is deleted in this way still
finishes its folder. Refusing such stores would stop every COPY to a folder there, to prevent a fault that loses no rows, and so was not done.

**Test.** The script.
