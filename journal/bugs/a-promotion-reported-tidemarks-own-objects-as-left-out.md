# A promotion soon after a switchover reported Tidemark's own objects as left out

Fixed. Status.

**Found by.** `RememberedDirectionTest.itLastsUntilAPromotionHasEnded`, which takes the last step of a promotion for one that was run.

**How it showed.** The new primary was lost just after a switchover. The promotion of the old one listed the schemas `tidemark_data` and `tidemark_retired_views`, a cast and a text search configuration as objects that it does not make.

**Cause.** A switchover now removes the replica's own objects last, so the first reading of the new source's definitions still has them, and counts until the next. `rest.sql` lists such schemas on purpose: on a promoted database they may hold a user's data.

**Fix.** `rest.sql` leaves them out for as long as the database has the records of a switchover and a promotion, and still has `tidemark.serving`.

**Test.** `SwitchoverLeftoversTest`, and the test that found it, unchanged
