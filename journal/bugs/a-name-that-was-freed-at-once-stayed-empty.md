# A definition was not carried if its name was freed at once

Fixed. Stall.

**Found by.** One failure of `SourceDefinitionsTest.fromTheFirstSyncUntilAfterAPromotion`.

**How it showed.** A user's view on the replica kept the source's view out, and was dropped a moment later. The source's view did not appear.

**Cause, by reading.** The watch compared only the holders of wanted names. One that came and went between two polls left no difference.

**Fix.** It also compares which definitions are kept out.

**Cost.** Each new one makes the server consider all definitions once more.

**Test.** That one, which meets the race only by chance.
