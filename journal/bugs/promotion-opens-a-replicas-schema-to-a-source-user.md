# A promotion lets a user of the source into a schema of the replica's own

Open. Security.

**How it showed.** The replica's administrator has a schema `reports` that nobody else may use, with a function that all may execute, as
functions are by default. A user of the source, who may create schemas there, makes one of that name. After a promotion that user can call the function.

**Cause.** The two schemas are one on the replica, and the source's grants on it are made.

**What was tried.** [Its owner is no longer changed](promotion-gave-a-replicas-schema-to-a-source-user.md). But withholding `USAGE` would shut the
application out wherever views were built beside the replicated tables. Nothing records who made a schema, and its contents do not tell,
since the user can have a table replicated into it. A fix needs replication to record the schemas that it creates.

**How to avoid it.** Give no ordinary role `CREATE` on the source's database, or create empty schemas on the source with the names of the
replica's own.

**Test.** `promotion_opens_a_replicas_schema_to_a_source_user` in `it/known-issues`.
