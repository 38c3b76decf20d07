# A stored view read the clock in place of a column named localtime

**Scripts.** `upgrade-view-reads-clock-for-column`

**Found by.** A model that tested upgrades.

**How it showed.** After an upgrade from version 5, a view that grouped by the hour of its column gave one group, of the present hour.

**Cause.** A view is stored as its text, and version 6 reserved the word. Nothing recorded in which SQL a text had been accepted.

**Fix.** A view records its dialect. A migration from version 5 or earlier knows that of all its views, and `StoredViewText` quotes the word in those, also in `pg_get_viewdef`. Version 6 mixed its own views with those that it took over. One of these is refused with 42702 if it has the bare word and also uses or defines such a column. The used columns alone do not decide it, since `*`, a whole row and a list of aliases use a column without naming it.

**Cost.** A new field of a view. A view of version 6 that reads both the clock and such a column must be replaced once.

**Test.** `ViewsAcrossUpgradeTest`.
