# An older REFRESH undid a newer one

**Scripts.** `patch-older-refresh-undoes-newer`

**Found by.** A model that tested patched jobs.

**How it showed.** A slow REFRESH published after a quick one that had begun later, and the view went back to old rows.

**Cause.** A full REFRESH is a `Replace` that did not pin its target, so Commit accepted it whatever had been published meanwhile.

**Fix.** It pins its target, as a patch does. One that is overtaken loses a race and runs again. The catalog is unchanged.

**Cost.** Of two overlapping REFRESHes, one runs twice.

**Test.** `MaterializedViewRacesTest`.
