# A restarted replica kept writers from the primary

Fixed. Stop.

**Found by.** An independent review of [the guard on logins](an-old-disk-answers-by-definitions-that-read-no-table.md), which brought it in. No release had it.

**How it showed.** The manual has writers connect with `db1,db2` and `target_session_attrs=read-write`. After a switchover `db1` is the replica. From its restart until Tidemark had opened it, no libpq client reached the primary on `db2`.
With Tidemark stopped, that lasted for good. It took PostgreSQL 17 or newer, and one function on the source.

**Cause.** The replica refused the login with 40001. libpq goes on to its next host only for 57P03, and only before authentication has ended. A trigger on logins runs after that.

**Fix.** A site that has the record of a switchover refuses no login. Neither does a retired site: it never opens, so it told readers for good to try again shortly, and kept them from their own tables.

| Option | Against |
|---|---|
| Raise 57P03 | It comes too late for libpq |
| Let the session in, and spoil it | No setting was found that makes every call of a function fail |
| Refuse only the roles that cannot write on the source | One list of hosts often serves all roles |
| Exempt only a former source | With three hosts, a site that never was the source can stand before the primary |
| **Exempt every site of a switchover** | There an old disk answers by its old functions again, as on PostgreSQL 15 and 16 |

**Limits.** A replica that has not been through a switchover still refuses, so clients have to list the primary before it. That includes an old source that is emptied and added again,
and a third site that the first switchover closes before it is converted.

**Test.** `OrdinaryOwnerTest.writersFindThePrimaryPastAReplicaThatHasRestarted`. The retired site has none.
