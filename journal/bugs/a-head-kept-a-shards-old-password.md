# After a change of password, a head refused new readers until the gate restarted

Fixed. Stop.

**Found by.** A tester of clients.

**How it showed.** The password of Tidemark's role was changed on the shards and in `~/.pgpass`. Replication went on, but every new reader of the head got 08001.

**Cause.** The head's user mappings were written only when it was pointed at a copy, and compared only when the gate connected to it.

**Fix.** The gate reads the password file every second. Once a copy accepts a new password, it goes into the mappings of the servers that point at that copy (`ShardPasswords`).

**Cost.** Readers' sessions reconnect to that copy.

**Test.** `ChangedPasswordTest`
