# A promotion took Tidemark's own login for a writer

Fixed. Stop.

**Found by.** `StoppedSourceTest`.

**How it showed.** `StoppedSourceTest.oneThatIsInterruptedGivesTheSourceBackAndALoginTriggerIsNoObstacle` failed once: "the source is still being written to". Nothing was promoted.

**Cause.** Capture logged in every 11 s to look for the slots of earlier attempts at the sync, and renews several sessions once a minute. A login trigger that writes a row can then do
so while the promotion watches the stopped source. A test that logs in like that gets the same refusal.

**Fix.** The first attempt has no earlier ones, and does not look. If the source has a login trigger and something has written, the promotion applies that too and watches again, five times at most.
It goes on only after a whole watch without a write. Keeping the sessions for ever is no way out: a smart shutdown of the source waits for them.

**Cost.** On a source with a login trigger, a real writer is refused only after five watches, and one that pauses for a whole watch has five chances to go unnoticed.

**Test.** `StoppedSourceTest`. That way of stopping the source has since been replaced by [closing its database](../closing-the-old-source.md), and its own tests went with it.
