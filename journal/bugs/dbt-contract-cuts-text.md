# A contract of dbt cut texts off

**Found by.** A model that tested clients and connectors.

**How it showed.** With `varchar(3)[]`, `bpchar(3)`, `char` or `varchar( 3 )`, a longer text was stored without its end.

**Cause.** The adapter cast each column to its declared type, unless a regular expression took that for a text with a length.

**Fix.** The database says which of the declared types have a length. Those are not cast, and get a CHECK, arrays too.

**Cost.** A model with a contract sends up to four more queries, which read no table.

**Test.** `DbtAdapterTest`, with `a_contract_cuts_no_text` in its `changes.py`.
