# `catalog backup` replaced a symbolic link

**Scripts.** `backup-catalog-replaces-symbolic-link`

**Found by.** A model that tested the operator's tools.

**How it showed.** The earlier backup stayed where the link had led, and lost its files.

**Cause.** The draft was renamed over the link.

**Fix.** The link is followed. One that leads nowhere is an error.

**Test.** `CatalogServerTest.aBackupGoesWhereALinkLeads`.
