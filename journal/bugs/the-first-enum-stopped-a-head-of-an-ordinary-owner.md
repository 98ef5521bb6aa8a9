# The first enum stopped a head whose database an ordinary role owned

Fixed. Stop.

**Found by.** An independent test of the core.

**How it showed.** A table in `public` had or got a column of an enum, a composite type or `citext`. The head closed it for good, with "one of the schemas {public} was altered on the replica", and the site waited. A single server did so for a partitioned table without partitions.

**Cause.** [Tidemark takes `public` over](the-first-enum-stopped-a-database-of-an-ordinary-owner.md) when it first needs such a type. Here that came while views were being changed, and the guard against swapped schemas took it for another role's change. The rollback undid it, so each try failed alike.

**Fix.** The takeover marks the schema as Tidemark's for that guard, if its version is still the one that the guard has seen. A change by its owner before that is still found.

**Cost.** None.

**Test.** `UnusualTablesTest.theFirstEnumArrivesOnAHeadThatAnOrdinaryRoleOwns`
