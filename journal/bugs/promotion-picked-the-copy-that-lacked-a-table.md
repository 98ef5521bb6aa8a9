# A promotion picked the copy on which a table was closed

Fixed. Lost data.

**Found by.** The review of the code at format 6.

**How it showed.** `promote --source-lost` left a table out, and retired the other copy of the shard, which had it whole.

**Cause.** The copies were compared by their LSN alone.

**Fix.** Among the states that reach what was published and the gate, `CopyChoice` takes the one with the fewest closed tables,
and only then the furthest. A copy counts as being at its peer's LSN if no commit lies between them. With queues, the drain waits
for a copy that has more tables whole, for as long as it makes progress.

**Cost.** Without queues, commits that no reader has seen may be given up for a whole table. A spare copy that is stuck, and has
more tables, delays the promotion by 40 s.

**Test.** `ChoiceOfCopyTest`
