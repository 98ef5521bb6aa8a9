# Captures with different heaps judge a very large row differently

Open. Stop.

**How it showed.** After a failover within that commit, channels can get different barriers and wait for ever. The case shows the
difference, and not the wait.

**Cause.** The largest row follows the heap.

**What was tried.** Nothing yet. The plan: store the limit with the set-up, and refuse to lead with a smaller heap.

**How to avoid it.** Give every capture node the same heap.

**Test.** `captures_with_different_heaps_judge_a_row_differently` in [it/known-issues](../../it/known-issues), expected to fail.
