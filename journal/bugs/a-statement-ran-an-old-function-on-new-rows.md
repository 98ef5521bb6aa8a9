# A statement ran the old function on a deployment's new rows

Fixed. Wrong answer.

**Found by.** An independent test of clients. An earlier one had seen it, and had not compared the source.

**How it showed.** One transaction locked a table, changed its rows from euros to cents, and replaced the function that reads them. In `READ COMMITTED`, a prepared statement in an open transaction was then wrong by a factor of 100, each time.
So was a plain statement that was being planned as the LSN was published, in 9 of 10 deployments. On the source the deployment waits for both.

**Cause.** Only a routine's new text has a guard. A plan keeps the old text if it has inlined it, and a transaction that takes no new lock hears of no change to the catalogs.

**Fix.** A transaction that replaces or drops a routine also raises a number in the text of `tidemark.routines_version()`. Each table's plan notes that number, and the table raises 40001 if the snapshot has a higher one (`planned-routines.sql`).
The planner can hear of the change after it has inlined the routine, so the number in its own snapshot counts too. That holds only within the transaction: a plan that an old snapshot has made is right for the next one.

**What was weighed.** To go by the time at which a transaction began, as for replaced views, would refuse every reader for half a second after each deployment, and would trust the clock. To carry the source's lock would make publishing wait for readers.

**What it misses,** by reading: a transaction whose snapshot has the change, and that first hears of it between inlining the routine and planning its first table.

**Cost.** After such a deployment, the statements that were being planned get 40001, whichever routines they call. So can an open `READ COMMITTED` transaction. Plans are made anew. Each table in a statement takes one more query to plan, and one to run.

**Test.** `TodaysDefinitionsTest.atACutoff`
