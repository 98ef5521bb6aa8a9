# After a commit with a time in the future, `apply.skew` in time bounds nothing

Open. Stall.

**Found by.** A tester's question, then tried with a commit dated a day ahead.

**How it showed.** With `apply.skew = "1s"` and one channel blocked, the others ran ahead for as long as that lasted. No read was wrong, but old row versions pile up as without the setting.

**Cause.** Capture never lets times go back, so until that time has come, commits are two microseconds apart (`MonotonicCommitClock`). A clock that is stepped back has the same effect for the length of the step.

**What was tried.** Nothing was built. The times also serve to recognize the source's WAL, so they have to follow from the WAL alone and rise with every commit. A skew would need a second time in every watermark.

**How to avoid it.** Give the skew in WAL, as in `"16MB"`.

**Test.** `commit_from_the_future_suspends_a_skew_in_time` in [it/known-issues](../../it/known-issues), expected to fail.
