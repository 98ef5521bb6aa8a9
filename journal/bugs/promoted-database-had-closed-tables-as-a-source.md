# A promoted database had three closed tables when it became a source

Fixed. Stop.

**Found by.** A tester of the operator's tools.

**How it showed.** With a promoted database as the next source, `check` refused `tidemark.promotion`, `promotion_step` and `ddl_depth`. Without an `exclude` they stayed closed.

**Cause.** They were selected like a user's tables, and a replica needs their schema for itself.

**Fix.** They are never selected, if their schema has the promotion's function `run_as`. Other tables there are still refused by name: they may hold the rows of a table that was left out.

**Cost.** None.

**Test.** `UsersOwnDataTest.aPromotedDatabaseCanBeTheNextSource`
