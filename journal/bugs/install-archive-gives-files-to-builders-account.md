# An installed release belonged to its builder's account

**Found by.** A model that tested the operator's tools.

**How it showed.** Unpacked by root, the launcher and the jars belonged to whichever local account had the builder's name or id.

**Cause.** `scripts/release` packed them with their owner.

**Fix.** It packs them as root's.

**Test.** `scripts/bugs/install-archive-gives-files-to-builders-account.py`
