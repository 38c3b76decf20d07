# The client's import read a folder with `_INCOMPLETE`

**Scripts.** `external-import-reads-incomplete-folder`

**Found by.** The review before the fixes began.

**How it showed.** It loaded the old and the new rows together.

**Cause.** Its lister passed the marker over as a hidden name.

**Fix.** Both listers share `FolderMarkers`.

**Test.** `ImportFileListTest.aFolderThatCopyHasNotFinishedIsRefused`
