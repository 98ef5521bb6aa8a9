# After a reload, `run` could not follow a site to another address

Fixed. Stop.

**Found by.** Trying `tidemark reload --stopped` as a user.

**How it showed.** All of a site's copies had a new address. `reload` said that the file and the data directory name different databases, and to start `run` with the file first. `run` went by its record, and waited for the old address.

**Cause.** Every command refuses a file that shares no copy with the data directory, so that it cannot act on another replicator.

**Fix.** `reload` accepts a site whose copy has the directory's replicator at the new address, and no longer at the old one.

**Cost.** None.

**Test.** `ReloadTest.copiesAndHeadsComeGoAndMove`
