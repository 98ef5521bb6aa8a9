# When to vacuum and analyze

## The problem
The collector vacuumed every written undo table in each pass, once a second, and autovacuum analyzed hundreds of tables whenever it woke. Either command invalidates the table's plans
in every session. In trials on 512 tables, with statements that were already prepared, apply spent 31% of its time on invalidation and 22% on planning. On 2,000 tables, autovacuum's bursts
made the p99 854 and 1,261 ms, against 105 without.

## Options
The figures are from those trials, on `c980b8b9`, with a rough patch.

| Option | Verdict |
|---|---|
| Collect by size, and one table in 120 by a hash in each pass | p50 / p99 fell from 121 / 9,285 to 54 / 295 ms at 2,000 tx/s. But three quiet tables would wait two minutes for nothing |
| **By growth, the two largest, and the four or more that have waited longest** | Chosen (`UndoSchedule`). A few tables are collected at once, as before. After a stall a table is large without having grown |
| Raise autovacuum's thresholds | By estimate, 370 of 2,000 tables would still fall due in each minute |
| Leave autovacuum alone, and analyze just before it would | About 40 tables a second at its default rule, or most of a core. Not built |
| **Turn automatic analyzing off, and analyze the four most changed tables in a pass, in a tenth of the time** | Chosen (`AnalyzeSchedule`). A promotion resets the parameter |

## What it gained, and costs
The chosen code was not timed by itself: it arrived with [the prepared statements](statements.md). With both, a profile of apply on `core` shows 0.1% for planning and invalidation.

A reader may scan up to 2,000 dead versions of a table, and statistics can be older than autovacuum would leave them. Neither was measured. Autovacuum still vacuums the current rows.
There is one collector for a copy; a second was not tried.
