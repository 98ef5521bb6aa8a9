# A damaged frame in the only queue stops its channel, and no remedy is named

Open. Status.

**How it showed.** The status says only "Entry digest does not match", though the source still has the WAL.

**Cause.** The error has no hint.

**What was tried.** Nothing yet. The plan: name the remedy, or make new queues unasked.

**How to avoid it.** With `queue.copies = 1`, stop Tidemark and remove its data directory.

**Test.** `flipped_bit_in_the_only_queue` in [it/known-issues](../../it/known-issues), expected to fail.
