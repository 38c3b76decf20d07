# A late key `T` overwrote the column `t`

**Scripts.** `external-json-late-key-overwrites-another`

**Found by.** A model that tested external files.

**How it showed.** `{"t": 7, "T": -5}` after the sample gave -5.

**Cause.** Each key was matched alone, in any letter case.

**Fix.** A key stands for a column of another spelling only if its file's sample lacks that spelling. Within a line, the exact one wins.

**Cost.** A task reads up to 16 MB more of a file that spells its keys unlike the others.

**Test.** `FileNamesAndValuesTest.aLateKeyIsAColumnOfItsOwn`.
