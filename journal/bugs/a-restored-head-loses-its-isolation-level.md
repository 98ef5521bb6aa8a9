# A head that is restored from a dump refuses some reads

Open. Stall.

**Found by.** A test of `RestoredDatabaseTest`, which failed now and then.

**How it showed.** Some reads in a hundred got 40001, "a shard cannot serve this snapshot". None was wrong. With `REPEATABLE READ` as the default again, none of 800 was refused.

**Cause.** A head's default isolation level is a setting of its database, made at the installation. A dump has it only with `--create`.

**What was tried.** Nothing was built. The gate could set it at each connection, where the database has no such setting. The test sets it by hand.

**How to avoid it.** Dump with `--create`, or run `ALTER DATABASE ... SET default_transaction_isolation = 'repeatable read'`.

**Test.** `restored_head_loses_its_isolation_level` in [it/known-issues](../../it/known-issues), expected to fail.
