# A query of more than 900 files was refused because its coordinator was busy

**Scripts.** None; it was [a recorded cost](external-slow-planning-refuses-import.md).

**Found by.** Not recorded.

**How it showed.** With a clock that stalls, as that of a loaded or paused coordinator does, 1,000 small local files were refused with 54000.

**Cause.** The limits on listing and on opening files went by wall time alone.

**Fix.** Load only ever adds to the time of a request, so the quickest request shows the store's own pace. A query is refused only if that pace cannot meet the limit either,
or if it has more files than an idle machine plans in time: 100,000 to list, or 20,000 to open. Beyond those wall time decides, and `import` waits in any case.

**Test.** `ExternalSchemaInferenceTest` and `ListingLimitTest.aSlowStoreIsRefusedButNotABusyMachine`.

**Cost.** On a busy machine such a query is planned late.
