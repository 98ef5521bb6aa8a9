# A second site that missed the last capture needs an operator once the node and the first copy are lost

Open. Stop.

**Found by.** `FreshStartTest.aSecondSiteOutlastsTheNodeAndTheFirstCopy`, which failed once on a busy machine.

**How it showed.** The machine with `run` and the first replica was lost just after the second site had been built. That site was then left as it was: "may hold WAL that the source has lost". Nothing had been restored.
So it is with a site that was away since before capture last started, and, by reading, with a spare copy. No row is lost.

**Cause.** It came with [the fix for a forgotten restore](second-site-is-overwritten-if-the-restore-is-forgotten.md), which is kept since that bug lost commits. A copy is overwritten only if the records reach back to the last attempt that fed it,
and the source notes only the latest one.

**What was tried.** Nothing was built. The source's start time would show that no restore lies between, but only against a clock, which that fix has stopped trusting.
A copy that is built from a peer could get the last accepted attempt as its stamp, and not the peer's; that would narrow it.

The test now lets the second site follow a commit before the loss, which it used to leave to chance, and so it avoids this bug. The case below shows the bug with a site that was away. No test has the site that was just built.

**How to avoid it.** If the source was not restored, give that site an empty database, or run `resync --all`.

**Test.** `second_site_that_missed_a_capture_needs_an_operator` in [it/known-issues](../../it/known-issues), expected to fail.
