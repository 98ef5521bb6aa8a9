# A single server that waits for closed tables did not reopen without a gate

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** The gate was lost while the server had applied more than it showed. After a restart the server stayed closed,
though it was intact and its apply node had seen it serve.

**Cause.** `ServerReopener` remembered the durable LSN, and compared it with the one that readers see.

**Fix.** It remembers what readers see. For that to be all that they can have seen, `reveal.sql` now needs the apply nodes'
permission and the latest term, as `publish.sql` does. So does a gate that no longer waits, before it shows what was withheld.

**Cost.** None.

**Test.** `ReopeningTest.aServerThatWaitsForAClosedTableOpensAgainWithoutAGate`, and `StagedFaultsTest` in the simulation.
