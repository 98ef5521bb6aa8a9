# `tidemark.as_of` refused the LSN that `consistent_lsn()` gave, after a switchover with an offset

Fixed. Status.

**Found by.** An independent test of clients.

**How it showed.** At a cut-off or pin, `consistent_lsn()` gave `1000000/1F6D660`. Setting that gave 42704, where `0/1F6D660` worked.

**Cause.** Cut-offs and pins go by positions in the source's WAL, and only that function adds the offset.

**Fix.** The setting takes an LSN with the site's present offset too.

**Cost.** None.

**Test.** `CutoffsTest.theSourceRefusesACutoffThatWouldLackATable` sets the offset by hand.
