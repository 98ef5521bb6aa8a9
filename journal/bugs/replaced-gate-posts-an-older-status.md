# The LSN in `tidemark.sites` could go back for a second after a change of gate

Fixed. Status.

**Found by.** Known at format 6. The review of the code at that format found it too.

**How it showed.** A post of the old gate that the network had held up was taken.

**Cause.** Any post replaced the one before.

**Fix.** A post is a compare-and-set. The gate reads which post the server has, then proves that it still leads, and replaces only that post. This
needs no term, so it also holds for a gate's own earlier session, and when new queues count their terms from the start.

**Cost.** One more query for each post.

**Test.** `DeposedGateTest.aPostThatWasHeldUpDoesNotReplaceALaterOne`
