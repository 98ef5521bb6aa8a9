# 300,000 columns of excluded tables crashed the node at every start

Fixed. Stop.

**Found by.** An independent test of capture and the decoders.

**How it showed.** Beside 3,000 excluded tables of 100 columns, each start ended with `OutOfMemoryError`. After a first fix that was rare with one server, and still happened with three shards.

**Cause.** A reading of the source's definitions has every table's columns, and may take a twelfth of the heap. It was there many times over:
as a tree of JSON nodes, five times as large; twice in each server's follower; and several times for each copy while it was stored, as a literal in a statement.

**Fix.** The columns stay text (`DefinitionTree`). A follower gets its reading without them, and the driver streams a reading to each copy without copying it (`StreamedText`). So the need no longer grows with the number of servers.

**Wrong guess.** An earlier trial of an ordinary parameter seemed to gain nothing. It had one server, and went by the heap after a young collection, which counts large garbage too.

**Cost.** A copy parses a reading once for each follower. Capture still has a reading about six times for a moment while it prints one, beside the physical decoder's catalogs: with three shards, the most after a marking was 406 of 512 MB, garbage included.

**Test.** `LargeReadingTest`. The finder's case with three shards filled the heap in its one run before, and in neither of two runs after.
