# After a commit with a time in the future, the source kept all WAL

Fixed. Harm to the source.

**Found by.** A tester's question, then tried with a commit dated a day ahead.

**How it showed.** Under steady load the slot stayed where that commit was, while the replica followed. It would have until that time had come, or the source was idle for a second.
With Tidemark stopped, the status also gave a lag of minus one day.

**Cause.** The slot went only as far as the last commit that kept its own time, since a check of the WAL can start there. `MonotonicCommitClock` gives every later commit a time just after the future one.

**Fix.** It also goes up to the commit that is recorded in ZooKeeper, from which a check can start too (`ReleaseLimit`). `tidemark.status` gives no age to a commit in the future.

Such a commit hides no restore: the [notes on the source](../../docs/operating/source.md#notes-on-the-source) do not go by time. It did [suspend a skew in time](a-commit-from-the-future-suspends-a-skew-in-time.md).

**Cost.** None.

**Test.** `ReleaseLimitTest`, and `FutureCommitTest` for the status, the restore and restarts. On a busy machine the slot can move there without the fix too.
