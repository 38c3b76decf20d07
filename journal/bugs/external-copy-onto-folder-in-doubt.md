# A COPY to a folder's name ended in doubt

**Scripts.** `external-copy-onto-folder-in-doubt`

**Found by.** A model that tested external files.

**How it showed.** It got 40003 without any fault.

**Cause.** The failed rename was taken for an unknown outcome.

**Fix.** A first rename that leaves the pending file in place is [a definite refusal](external-single-file-in-doubt-for-good.md).

**Test.** `FileNamesAndValuesTest.aFileThatHasTheNameOfAFolderIsADefiniteError`.
