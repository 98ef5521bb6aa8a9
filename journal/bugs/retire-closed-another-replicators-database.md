# `retire` closed another replicator's database

Fixed. Stop.

**Found by.** [Changing sites with mistakes](../changing-sites.md#tried-with-mistakes).

**How it showed.** A site was retired, its database dropped, and a new one at that address given to a second Tidemark. `retire` of the old name, which may be repeated at any time, made the second Tidemark's replica refuse readers for good.

**Cause.** The record keeps a retired site's addresses, and the command closed whatever replica it found there (rule 15).

**Fix.** A database of another replicator is not closed, and its LSN is not waited for. The command knows its own replicator from the set-up in ZooKeeper, and does not compare while there is none.

**Cost.** Two more connections to each server.

**Test.** `ReloadTest.aDeadSiteIsRetiredAndAnotherReplicatorAtItsAddressIsLeftAlone`
