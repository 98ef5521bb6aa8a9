# Capture that is lost in a large transaction decodes it again, and later commits wait

Open. Stall.

**How it showed.** 7 s and more were seen. A frozen primary that is listed first in the source's URI cost 51 s.

**Cause.** Staged chunks are discarded with their attempt.

**What was tried.** Nothing yet. No small fix is known.

**How to avoid it.** Commit large jobs in pieces.

**Test.** `large_transaction_is_decoded_again_after_a_failover` in [it/known-issues](../../it/known-issues), expected to fail.
