# A user who took two names held up the whole site

Fixed. Stop.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A user's table had the name of the source's next one, and another had the name `displaced_OID_name` that it was to get. The replica stayed
before that commit, even if Tidemark's role was a superuser.

**Cause.** The new name could be foreseen, and a failure to rename was taken for a lack of rights.

**Fix.** If that name is taken, the table gets one with a random part. The replica's server logs a warning with the new name.

**Cost.** None.

**Test.** `UsersObjectsTest.itDoesSoThoughItsNewNameIsTakenToo`
