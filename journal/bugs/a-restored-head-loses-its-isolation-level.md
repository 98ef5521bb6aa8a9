# A head that was restored from a dump refused some reads

Fixed. Stall.

**Found by.** A test of `RestoredDatabaseTest`, which failed now and then.

**How it showed.** Some reads in a hundred got 40001, "a shard cannot serve this snapshot". None was wrong. With `REPEATABLE READ` as the default again, none of 800 was refused.

**Cause.** A head's default isolation level is a setting of its database, made at the installation. A dump has it only with `--create`.

**Fix.** Tidemark sets it at each connection, before the head opens, unless the database has such a setting.
The rest of what a dump lacks was already made again: a spare's `default_transaction_read_only`, the connection limit, and the role `tidemark_views`.

**Cost.** `ALTER DATABASE ... RESET` of that setting lasts only until the next connection. A session that began before Tidemark reached the restored head keeps its level.

**Test.** `RestoredDatabaseTest.aHeadGetsItsIsolationLevelAgainButKeepsAnOperators`
