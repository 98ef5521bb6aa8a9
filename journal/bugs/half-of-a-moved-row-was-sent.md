# After an unseen change of key, a channel waited for ever for a moved row

Fixed. Stop.

**Found by.** The review of the code at format 6.

**How it showed.** A table got another key while the event triggers were off, and a key update kept a TOASTed value. All tables stood still.

**Cause.** `ChangeSplitter` dropped the `HAND_OVER`, whose old key did not fit, and sent the `TAKE_OVER`.

**Fix.** It tests both keys first, and drops the update whole. The table closes at that commit, as before.

**Cost.** None.

**Test.** `CaptureTest.aMoveOfARowWhoseOldKeyDoesNotFitIsDroppedWhole`
