# A replication connection went on writing to the source after a planned promotion

Fixed. Lost data.

**Found by.** Developers or testers of the fixes of format 7; which of them was not recorded.

**How it showed.** A role with `REPLICATION` had connected with `replication=database` before the promotion. Afterwards its
`INSERT` on the old source succeeded, without overriding anything.

**Cause.** Only client backends were ended. Such a connection is a WAL sender, but runs SQL too, and keeps the default that it began with.

**Fix.** WAL senders that are not streaming are ended like clients. Those that stream are [left](superuser-can-write-on-the-old-source.md).

**Cost.** Another consumer that is just making its slot or copying a table is disconnected.

**Test.** `StoppedSourceTest.aPlainRoleEndsAReplicationConnectionThatRunsSqlButNobodyWhileASuperuserIsThere`
