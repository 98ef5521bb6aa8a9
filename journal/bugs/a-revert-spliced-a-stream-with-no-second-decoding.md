# A revert spliced a logical stream with `track_commit_timestamp`, or with no slot to spare

Fixed. Wrong answer.

**Found by.** Reading [the first fix](a-revert-spliced-the-logical-stream.md), then shown with a proxy.

**How it showed.** The source returned to a snapshot with its memory, and Tidemark's connections survived. The replica kept a row that the source had lost, and went on.

**Cause.** The second decoding was left out in two cases. Without a spare slot or connection, capture warned and checked nothing. With `track_commit_timestamp` it compared only the commits' times, which misses lost bytes that have no commit.

**Fix.** The second decoding now runs with that setting too. Where the source cannot do it, a new walsender takes the old one's place (`ReplaceableWalsender`), and only its backlog goes on, since that was flushed before it was asked for.
A `Begin` names its commit's LSN, and [nothing is streamed](../no-streaming.md). So that is decided between two transactions, capture has nothing to take back, and its resyncs go on.

**What failed.** A new attempt of capture for each commit was as safe, but no resync outlasted it.

**[What remains](a-revert-can-splice-the-replication-stream.md).** A revert that takes under 0.5 s, while the slot keeps over 64 MB.

**Cost.** With `track_commit_timestamp`, the second decoding's 0.3 s of lag, session and slot. With no slot, up to four new walsenders a second, each with two connections and a few lines in the source's log. The slot is inactive for a moment between two, so [a clean-up job can drop it](without-spare-slots-a-job-can-drop-the-slot-between-two-walsenders.md).

**Test.** `SplicedStreamTest.rowsThatTheSourceDecodesOtherwiseAreReadAgain` has the setting on, and ends with no slot to spare. `RetriedDdlTest` shows that capture does not start again.
