# A GRANT on a range table gives away the bounds that it took from another (open)

**Scripts.** `access-granted-table-carries-bounds`

**How it showed.** An owner copied two rows of a closed table and granted SELECT on the copy, whose layout had keys of the other rows. A new table with declared bounds took such keys as its slices, and a reader's copy of it showed them.

**Cause.** Whether bounds may be taken over is decided for the table's creator, and nothing records where they came from.

**Fix.** None has been built yet. Hiding the text is not enough, since a reader can find the bounds from where her own rows land. Treating every granted table as
a view would end the reuse of its range layout for all but its owner. A scheme would have to name the table that its bounds came from, which changes the format.

**Test.** The script, which is marked as open.
