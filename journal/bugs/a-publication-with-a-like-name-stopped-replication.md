# A publication with a name like Tidemark's stopped replication

Fixed. Security.

**Found by.** A developer, while fixing [a setting that any role could forge](any-role-closed-a-partitioned-table.md).

**How it showed.** A role with `CREATE` on the database made a publication whose name began with that of the installation. The
trigger reported that Tidemark's publications had been changed, which stops replication, and `destroy` would never have ended.

**Cause.** Tidemark's publications were recognised by a prefix.

**Fix.** They are recognised by their 33 exact names, which are taken from the start.

**Cost.** None.

**Test.** `HostileDdlTest.aPublicationWithALikeNameIsNotTakenForTidemarks`.
