# After a promotion, `wait_for_lsn` and `fan_out` fail with errors that cannot be retried

Open. Status.

**How it showed.** They give 42883.

**Cause.** The promotion removes them.

**What was tried.** Nothing yet. The plan: leave forms of both that work on an ordinary database.

**How to avoid it.** Stop calling them after a promotion.

**Test.** `waiting_fails_for_good_after_a_promotion` in [it/known-issues](../../it/known-issues), expected to fail.
