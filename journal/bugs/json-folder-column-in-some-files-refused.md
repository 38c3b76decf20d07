# JSON Lines were refused if only some repeated their folder's key

**Found by.** A model that tested clients and connectors.

**How it showed.** With `day=1/a.jsonl` of `{"id":1}` and `day=2/a.jsonl` of `{"id":2,"day":2}`, the folder was refused for "other values than the file's folder".

**Cause.** A missing key is read as NULL, which differed from the folder's value.

**Fix.** A line without a value for the key has its folder's. Another value is still refused.

**Test.** `FileNamesAndValuesTest.aJsonLineWithoutItsFoldersKeyHasTheFoldersValue`, which failed before the fix.
