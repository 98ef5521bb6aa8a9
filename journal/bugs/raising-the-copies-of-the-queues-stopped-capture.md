# Raising `queue.copies` from 1 to 3 stopped capture

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** After the bookies had restarted with the new setting, capture could never fence the old ledgers. Adding a third bookie does the same by
default.

**Cause.** A bookie of replicated queues puts its open ledgers in limbo until it has caught up from their other bookies. These ledgers had none.

**Fix.** `LedgerRepair` takes a ledger that was written to one bookie as it is, as it was before the change. Once it is closed, the others fetch it.

**Cost.** None.

**Test.** `QueueWriterTest.aLedgerOnOneBookieIsFencedOnceTheQueuesAreReplicated`
