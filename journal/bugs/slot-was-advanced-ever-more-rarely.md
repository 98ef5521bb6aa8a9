# Under the physical decoder, the source kept ever more WAL

Fixed. Harm to the source.

**Found by.** The review of the code at the start of this round.

**How it showed.** With 64 MB of WAL a second from another database and a lag of 2 MB, the slot grew until the source invalidated it.

**Cause.** The pause between two advances was 15 times as long as the last advance, which takes longer after a longer pause.

**Fix.** At first every pause was ended after 5 s. Now [the walsender stays at work](physical-decoders-rows-are-published-unaudited.md), and advances the slot itself.

**Cost.** See there.

**Test.** `PhysicalDecodingTest.itHandsOverAtADoubtAndComesBackThroughKills`
