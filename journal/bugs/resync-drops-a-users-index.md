# A resync dropped a user's index on the storage

Fixed. Status.

**Found by.** Known at format 6.

**How it showed.** The index was gone once the table had new storage.

**Cause.** New storage got only the source's indexes.

**Fix.** It also gets those that users had made on the storage it replaces. None is made unique, since rows arrive in any order.

**Cost.** A resync maintains them while it loads. An index is still left out if it calls a function of the user's, whose name Tidemark would have to
trust, or if the table was in quarantine, which the index may have caused.

**Test.** `UsersObjectsTest.anIndexOnTheStorageOutlivesAResync`
