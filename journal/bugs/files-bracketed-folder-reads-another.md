# The folder `run[1]` was taken for a glob

**Scripts.** `files-bracketed-folder-reads-another`

**Found by.** A model that tested external files.

**How it showed.** `import` loaded `run1`.

**Cause.** Only files were first looked for literally.

**Fix.** So are folders.

**Test.** `FileNamesAndValuesTest.aFolderWithBracketsIsNoGlob`.
