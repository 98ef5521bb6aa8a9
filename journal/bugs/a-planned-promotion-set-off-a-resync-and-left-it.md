# A planned promotion set off a pending `resync --all`, and left readers refused

Fixed. Stop.

**Found by.** A tester of the fixes of format 7.

**How it showed.** Tidemark was stopped, and `resync --all --no-wait` had left its request. `promote` ran the node, which began the resync. The command then failed with "the replica has no consistent state", and stopped the node. Readers got 40001 until Tidemark was started.

**Cause.** The promotion looked only for a resync that had begun.

**Fix.** A planned one refuses while the first copy has a request, before it runs a node or asks for confirmation (`Promotion.checkNoResyncIsPending`).

**Cost.** The resync has to be done first, also at a paused replica. A request that is made during the drain can still make the promotion fail.

**Test.** `BeforeTheDrainTest.aPlannedOneDoesNotSetOffAResyncThatWasAskedFor`
