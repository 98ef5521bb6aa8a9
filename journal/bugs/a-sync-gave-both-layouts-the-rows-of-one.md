# One sync gave sites of both layouts the rows of the first

Fixed. Stop.

**Found by.** The promise check, with a site of two shards beside one of real tables.

**How it showed.** The first sync closed all 143 tables that had rows, with "extra data after last expected column". They were then resynced through the queues, so no row was wrong. With real tables as the first site, the error was "missing data for column".

**Cause.** Row versions take a tag as a last column, and real tables do not. `TableSync` asked the first target for its layout, and wrote the same bytes to all.

**Wrong guess.** That any two sites of different layouts meet this. A first test with two single servers passed without the fix: a second copy of the same shard is built later, by itself. Only sites that differ in their number of shards share one reading.

**Fix.** Each load says whether it takes tags.

**Test.** `DefaultLayoutTest.oneFirstSyncFillsSitesOfBothLayouts`, which fails without the fix.
