# The remembered direction took the primary for a new site

Fixed. Stop.

**Found by.** An independent test of the operator's tools.

**How it showed.** After a switchover the primary moved, and its former machine was added as an empty site. Tidemark took that for the source, and stopped.

**Cause.** The direction made a source of whatever the file had at the remembered address.

**Fix.** If the file's source is at a new address, only a site that the direction knows is exchanged with it. A known site at the primary's former address [took another fix](a-site-at-the-primarys-former-address-is-taken-for-the-source.md).

**Cost.** None.

**Test.** `DirectionTest`
