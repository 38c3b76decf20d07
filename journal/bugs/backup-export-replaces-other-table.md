# The export of one table replaced that of another

**Scripts.** `backup-export-replaces-other-table`

**Found by.** A tester of the operator's tools.

**How it showed.** `stowage export sales.orders --to out` and `stowage export sales_orders --to out` both wrote `out/sales_orders.parquet`, and both reported success.

**Cause.** The file's name had `_` in place of every sign in the table's name.

**Fix.** The dot stays, and other signs are escaped as in a URL, so two names never give one file.

**Test.** `ExportTableCommandTest`.

**Cost.** The file of a table in a schema, or with a quoted name, is now called otherwise: `sales.orders.parquet`. `SqlClientsTest` follows that.
