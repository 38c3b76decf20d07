# A column that a view needed could be dropped, and was then read as NULL

**Scripts.** `outcome-view-loses-folded-column`

**Found by.** The review before the fixes began.

**How it showed.** A view with `current_user = 'admin' OR secret IS NOT TRUE` showed the secret rows after `secret` was dropped.

**Cause.** The columns in use were taken from the normalized plan, in which the creator's name and the time had been folded.

**Fix.** `ViewDefinitionBinder` takes them from a plan in which nothing is folded. Views that were created earlier keep their old marks, and are [checked when they are read](outcome-older-view-reads-null.md).

**Test.** `ViewRacesTest.aViewNeedsEveryColumnThatItsTextUses`.
