# A write under a used key is dropped if the same text means another table

**Scripts.** `outcome-key-ignores-resolved-names`

**How it showed.** A keyed transaction filled a temporary table `t`. In another session the same text and key meant the published `t`, succeeded, and stored nothing.

**Cause.** The fingerprint has the search path, and not what each name meant.

**Fix.** Partial. A transaction that writes only temporary tables has a fingerprint of its own. **Still open:** one that also writes a published table, and a table
that has come to hide another on the same path. Putting the resolved names into the digest would give a true repeat 22023 whenever the first sending changed what a name means,
as by a DROP, and its client would then load the rows twice. To tell the two apart, the catalog must keep each name's meaning with the key.

**Test.** `KeyOutcomesTest.aTransactionOnATemporaryTableIsNotOneOnThePublishedTableOfThatName`, and the script for what is open.
