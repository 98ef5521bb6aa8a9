# A plain role that was a superuser for a while has lost its views

Open. Stop.

**Found by.** A tester of the fix for [restored-replica-took-row-locks](restored-replica-took-row-locks.md).

**How it showed.** Tidemark's plain role on the replica was a superuser for one start. At the next `ALTER TABLE` on the source, the whole site stood still: "must be owner of view accounts".

**Cause.** That fix, which stays because the old bug gave wrong answers. It gives a superuser's views to `tidemark_views`, and a plain role can neither alter them nor take them back.

**What was tried.** Nothing was built. To leave the views with a superuser lets `FOR SHARE` skip rows. To make the role a member of `tidemark_views` lets it read
every database of the server after it has been demoted.

**How to avoid it.** After the demotion, run `REASSIGN OWNED BY tidemark_views TO` that role in the replica's database, as a superuser. The site then goes on.

**Test.** `role_is_a_superuser_for_one_start` in [it/known-issues](../../it/known-issues), expected to fail.
