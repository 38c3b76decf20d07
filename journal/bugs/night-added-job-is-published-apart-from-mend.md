# An added job was published apart from its mend

**Found by.** A model that tested nights.

**How it showed.** A load that was corrected into two statements showed half of its rows, for good if the second failed.

**Cause.** `NameReplay.connectedSteps` left out a new step that came after all recorded writes.

**Fix.** Once a name is put back, all its running writers share the branch.

**Test.** `NightEvidenceTest.aLoadThatIsCorrectedIntoTwoIsPublishedWhole`
