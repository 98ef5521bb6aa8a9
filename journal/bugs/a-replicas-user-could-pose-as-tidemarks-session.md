# A user of the replica could pose as one of Tidemark's sessions

Fixed. Security.

**Found by.** A tester of the fixes that keep a replica's users from Tidemark's rights.

**How it showed.** An ordinary role named its session "tidemark load" and waited for a lock. While that copy was being filled, Tidemark terminated
the other role's session that held the lock. Such a session also counted as a hanging rebuild's progress. One named "tidemark publish" counted as another Tidemark,
for which a node that has lost its queues refuses to start. By reading, one named "tidemark head" kept apply nodes from reopening a head.

**Cause.** These checks went by `application_name` alone, which anyone can set.

**Fix.** The session must also be of Tidemark's role, or have the rights of its schema's owner.

**Cost.** None.

**Test.** `ReplicaUsersSessionsTest`
