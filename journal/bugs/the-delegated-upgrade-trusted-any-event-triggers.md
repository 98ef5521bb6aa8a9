# The delegated upgrade trusted any event triggers

Fixed. Security.

**Symptom.** The function `upgrade` of `tidemark grants` called `run_own_ddl` in any schema of the right name that held the functions of three event triggers.
If Tidemark's plain role owned such a schema, as it owns `public` once it owns the database, it could rename that and have its own function run as the administrator.
No release had this.

**Fix.** The event triggers must have the installation's name too, which only an administrator can give them.

**Test.** `SourceInstallationTest.aSchemaWithOtherEventTriggersIsNotUpgraded`.
