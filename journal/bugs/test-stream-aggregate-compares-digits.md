# A test of the stream aggregate failed in about one run of fifty

**Found by.** CI refused a commit for a test of `execution`, and kept too little output to name it. A model that ran that module's random tests on 63,000 seeds saw this one fail three times.
That it was the same test is likely, and not proved.

**How it showed.** `streamAggregateAgreesAndKeepsTheOrderOfSegments` failed for the seed 3087469790028224118, in its check of the segments' order. Its check of the rows had passed.

**Cause.** The test was wrong. A segment's key 1.5 may be written 1.50 in another of its groups, and the groups of one segment come in any order. The test compared the keys with their digits.
And jqwik drew new seeds in every run, so a commit that had passed could fail.

**Fix.** The order of segments is compared by keys, as grouping compares them. The rows are still compared with all their digits. `PropertySeedHook` gives every property a fixed seed, and `-Dseed=N` another.

**Test.** `AggregateOperatorsTest.theGroupsOfOneSegmentMaySpellItsKeyWithOtherDigits` runs that seed, and fails with the former comparison.
