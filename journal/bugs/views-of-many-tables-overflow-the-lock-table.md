# A change to thousands of tables at once overflowed the replica's lock table

Fixed. Stop.

**Found by.** Known at format 6.

**How it showed.** "Out of shared memory" stopped every table until the server was reconfigured.

**Cause.** All views of one source transaction, or all users of an altered type, were made in one transaction.

**Fix.** When too many views wait for the end of the source's transaction, a single server makes them at once, in a transaction of their own. They refuse
readers until the commit is published. The tables of a type that is replaced give it up in steps, and then get the new one in steps
(`CatalogSteps.stripping`), on a copy and on a head. [A promotion](promotion-overflows-the-lock-table.md) at first took such a change back at once.

**Cost.** In a transaction that changes more than some 350 tables, a reader who names a dropped column gets 42703 before the commit is published, not 40001.

**Test.** `LargeSchemaChangeTest.theViewsOfOneTransactionAreMadeInStepsToo`, `aTypeIsReplacedUnderManyTablesInSteps`.
