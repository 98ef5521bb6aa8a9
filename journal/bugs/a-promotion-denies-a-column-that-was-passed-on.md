# During a promotion, a reader with grants from two roles got 42501

Fixed. Stop.

**Found by.** An independent test of the fixes to promotion.

**How it showed.** A role had one column from the owner, and another from a role with the grant option. Reading the second gave "permission denied", which no client retries, until the grants were made.

**Cause.** The owner [lends a passed-on grant](a-promotion-denies-readers-a-limited-table.md) only to a role that has no other from it on that table, since ending the loan would revoke both (`EarlyReaders.spareLastingGrants`).

**Fix.** Such a role is lent the columns that it lacks one by one, and each is revoked by itself.

**What was rejected.** Revoking the table and repeating the owner's grants: `CASCADE` would take what the role has passed on meanwhile.

**Test.** `ReadersMeanwhileTest`
