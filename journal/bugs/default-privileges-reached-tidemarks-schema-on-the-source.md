# Default privileges reached Tidemark's schema on the source

Fixed. Security.

**Found by.** A developer, while fixing [the locked signing secret](a-locked-signing-secret-hid-a-schema-change.md).

**How it showed.** Under `ALTER DEFAULT PRIVILEGES`, other roles got `USAGE`, also with grant option, on Tidemark's schemas and on
the type of the signing secret. That lets a role lock the secret, and build on the type.

**Cause.** The installation revoked rights on functions and tables, and `CREATE` on the schema, but nothing else.

**Fix.** It revokes all rights on the schema and on its types too.

**Cost.** None.

**Test.** `SourceInstallationTest.nothingIsGrantedByAccidentAndNoSearchPathCanBeSteered` walks all that is installed, with and
without a superuser.
