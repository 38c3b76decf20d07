# IF NOT EXISTS misses a source that the night makes anew (open)

**Scripts.** `night-if-not-exists-misses-remade-source`

**Found by.** The model that fixed [its sibling](night-if-not-exists-keeps-former-type-and-rounds.md).

**How it showed.** A table made with LIKE kept its former types, so values stayed rounded and the night exited with 0.

**Cause.** `RerunTrial.hasOtherTemplate` decides before the source has its new types.

**Fix.** None yet.

**Test.** The script, as an expected failure.
