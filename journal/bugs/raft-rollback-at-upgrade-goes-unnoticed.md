# A rollback at the first start after an upgrade went unnoticed

**Scripts.** `raft-rollback-at-upgrade-goes-unnoticed`

**Found by.** A model that tested the fixes of the catalog.

**How it showed.** A confirmed INSERT was silently undone.

**Cause.** [Names of files had ceased to be evidence](raft-stray-file-stops-catalog.md), and the folders of earlier releases have no stored number.

**Fix.** A worker that has joined, but has no number on any disk, presents the attempts of its files. A stray file [could therefore stop the catalog](raft-stray-file-at-upgrade-stops-catalog.md) at that one start.

**Test.** The script.
