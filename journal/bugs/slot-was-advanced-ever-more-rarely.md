# Under the physical decoder, the source kept ever more WAL

Fixed. Harm to the source.

**How it showed.** With 64 MB of WAL a second from another database and a lag of 2 MB, the slot grew until the source invalidated it.

**Cause.** The pause between two advances was 15 times as long as the last advance, which takes longer after a longer pause.

**Fix.** `SlotAdvancePace` ends every pause after 5 s.

**Cost.** On a source with much WAL, advancing the slot takes more than a sixteenth of a core.

**Test.** `SlotAdvancePaceTest`
