# A stranger could take an installation's name

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A role with `CREATE` on the source's database made schemas with the names of the next attempts. `resync --all` then failed with "already exists" until they were dropped.

**Cause.** The names are predictable.

**Fix.** The installation renames such a schema or publication to `not_tidemark_...` in its own transaction (`free-names.sql`). Nothing is dropped.
[A race after Tidemark's schema is dropped by hand](a-stranger-can-replace-a-schema-that-is-dropped-by-hand.md) was fixed later.

**Cost.** An installer that is no superuser can rename only the objects of roles that it is a member of. For others it fails as before, with the object's name.

**Test.** `NeighboursTest.aStrangersSchemaAndPublicationMakeWay`
