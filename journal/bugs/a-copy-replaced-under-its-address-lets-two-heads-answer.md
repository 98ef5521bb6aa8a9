# Two heads answered after a copy beyond a partition was replaced under its address

Fixed. Wrong answer.

**Found by.** A model's test of what [an earlier fix](an-added-copy-let-two-heads-answer.md) had left.

**How it showed.** The active head and the only copy reached nothing but each other. In the rest of the network an empty server got the copy's address, and was built.
The second head opened and showed a new row. The first then answered without it.

**Cause.** A head without a lease answers while its copies have its epoch. `EndlessLease` knew those copies by their addresses, so the fence on the new server passed for one that the old head would see.

**Fix.** The record also has [the identity of each server](../telling-servers-apart.md), and a fence on another does not count. An entry changes only once the head itself has reached the new server.
The head's own server is on record too, so a new machine at its address does not pass for the old head that has stood by.

**Cost.** If the active head is gone and no copy that it knew is left, the next opens only on an operator's word. Where Tidemark's role on the copies is no superuser, a copy that has restarted since the head was lost counts as another.

**Test.** `ChangedSiteTest.aServerThatGetsTheAddressOfACopyDoesNotStopAHeadThatIsCutOffWithTheFormerOne`
