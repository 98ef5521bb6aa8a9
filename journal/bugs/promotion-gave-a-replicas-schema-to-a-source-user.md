# A promotion gave a schema of the replica's own to a user of the source

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** The replica's administrator had a schema `reports`. A user of the source made one of that name, owned the replica's after
the promotion, and could drop and replace what was in it.

**Cause.** A schema that exists counts as the source's if its owner has Tidemark's rights, because replication makes schemas as that role.

**Fix.** A schema that holds another role's relation or function, which the source lacks, is not handed to an ordinary role
(`SharedSchemas`). That role gets `USAGE` and `CREATE`, and the report lists the owner. [What is
left](promotion-opens-a-replicas-schema-to-a-source-user.md).

**Cost.** Where views were built beside the replicated tables, the schema's owner has to be set by hand.

**Test.** `NamesakesTest.aSchemaWithTheReplicasOwnObjectsIsNotHandedToAnOrdinaryRole`
