# A site of a known name at the primary's former address was taken for the source

Fixed. Stop.

**Found by.** A model's test of what [an earlier fix](remembered-direction-took-the-primary-for-a-new-site.md) had left.

**How it showed.** After a switchover the primary moved with its disk. Its former machine was emptied, and the file gave it to the second site.
`run` exited with 2: "the source is not the one that the replica was copied from". The hint was to check the source's URI, which was right, or to start again with an empty replica.

**Cause.** `Direction.applyTo` goes by addresses alone. By those, this file cannot be told from one in the old direction whose replica has moved, so the source and the site were exchanged.

**Fix.** For such a file, and no other, both databases are asked (`SwitchoverRecord.located`). If the file's source is the one that this switchover promoted, and the former address does not answer as that too, the primary has moved. The data directory then remembers its new address.
The switchover's record alone would not do: each replica has a duplicate, and keeps it through a plain promotion.

**Cost.** Up to two connections at a start or a command. The primary has to answer at the first start after its move; otherwise that start is refused as before.

**Test.** `RememberedDirectionTest.itEndsWithItsReplicator`
