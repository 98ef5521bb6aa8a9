# Under the physical decoder, the source kept ever more WAL

Fixed. Harm to the source.

**Found by.** The review of the code at format 6.

**How it showed.** With 64 MB of WAL a second from another database and a lag of 2 MB, the slot grew until the source invalidated it.

**Cause.** The pause between two advances was 15 times as long as the last advance, which takes longer after a longer pause.

**Fix.** Every pause ends after 5 s.

**Cost.** Under much WAL, the source spends more than a 15th of a core on advancing.

**Test.** `SlotAdvancePaceTest`
