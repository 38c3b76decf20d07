# A folder that was swapped for a link led outside a location

**Scripts.** `access-symlink-race`

**Found by.** The review before the fixes began.

**How it showed.** A user who could write to a location's folder swapped a subfolder for a link to the nodes' folder, again and again, and
`read_csv` soon returned the secrets file. Listing, creating, publishing and deleting had the same gap. A link in the place of the location's
own folder needed no race at all.

**Cause.** `FileSystemObjectStore` resolved and checked a path, and then opened it by name.

**Fix.** The checked path is opened one name at a time, each relative to the folder before it and without following links (`PathHandle`). Every
call then goes through that handle. Links in the location's own path are followed only if they belong to root or to the node's account.

**Test.** `FileSystemLinksTest`. Its race cannot fail on right code; the other cases need no race.

**Cost.** Three system calls for each name in a path, whenever a file is opened or its version checked. Locations in a file system need Linux
with `/proc`. A location whose own path has another account's link is refused with 42501 until the link's owner is changed.
