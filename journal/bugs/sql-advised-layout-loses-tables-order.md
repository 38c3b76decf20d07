# Advice lost a table's order, and overlooked views and the search path

**Scripts.** `sql-advised-layout-loses-tables-order`, `sql-advise-overlooks-own-schema-and-views`

**Found by.** A model that tested SQL against PostgreSQL.

**How it showed.** After `stowage advise | stowage sql`, a ranking began with other rows. Jobs that named a table through the path or a view got no advice.

**Cause.** `LayoutAdvisor` preferred a table's own layout whenever no job shuffled more. It parsed a job's text without its settings, and bound it without views.

**Fix.** Only a table [without an order](../table-order.md) is rewritten. A job is bound from its stored request, with its user's views.

**Cost.** A table with an order is advised a second layout, which takes disk.

**Test.** `AutomaticLayoutsTest.theAdvisorLetsATableKeepItsOrder` and `theAdvisorFollowsTheSearchPathAndViews`.
