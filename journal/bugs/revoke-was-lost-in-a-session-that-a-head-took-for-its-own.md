# A REVOKE was lost in a session that a head took for Tidemark's own

Fixed. Security.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** An administrator's script had the `application_name` "tidemark grants", or had set `session_replication_role = replica`. Its `REVOKE` on a head's placeholder succeeded,
and so would have gone with the placeholder.

**Cause.** [The trigger that refuses that](revoke-with-an-old-snapshot-is-lost-on-a-head.md) knew Tidemark's sessions by the start of their name, and fired only in the default role.

**Fix.** It knows them by the setting `tidemark.own_session`, and fires in every role.

**Cost.** None.

**Test.** `HeadAheadOfItsLsnTest.aRevokeIsNotLostOnThePlaceholderOfANameThatTheHeadHasPassed`
