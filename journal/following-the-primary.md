# Following the source's failover at once

## The problem
With a silent old primary, a failover cost 43 s of lag, although the standby was promoted at once. Open connections waited up to 30 s, and each new one 10 s for the first host.

## Options
Only the last was built.

| Option | Against |
|---|---|
| Shorter timeouts | A source that is merely busy would lose its walsender, and decode again |
| Connect to all hosts at once | It does nothing for the connections that are open |
| Follow the newest timeline whenever one appears | A standby that is promoted in a drill would displace a working primary |
| **Watch all hosts; leave one that is silent while another is a primary on a newer timeline** | One idle session on each host, from each capture and gate node |

Some twenty places connect to the source. So the watch acts below them all: it closes the sockets to that host, also those that are still connecting, and reorders the hosts for the driver.
The driver's own memory of which host is a standby lasts 10 s, and is turned off. `PrimaryChoice` vouches for nothing; capture checks the WAL of whichever server it gets.

In one run on four overloaded cores, the old primary was left 1 s after the promotion, and the worst lag was 6.1 s.
The variant `source-failover`, with three nodes and 500 transfers a second, follows again 1.5 s after the promotion, and its worst lag is 2.1 s. Killing capture's node afterwards costs 2.2 s. That is one run.

## Under Patroni
[One run](experiments/patroni/try.sh) with Patroni 3.0.2 and PostgreSQL 15, and no load:
- `check` gave its warning; it knows Patroni by the name of its session.
- Without `ignore_slots` the slot lasted two minutes in an earlier try, and here Patroni dropped it as soon as it had restarted the server. Capture's error named that cause, and `resync --all` mended it.
- With the slot among Patroni's permanent `slots`, the primary and its Patroni were frozen. A row that was inserted after the promotion was readable 0.6 s after it.

That release of Patroni writes no `dbname` into `primary_conninfo`, so PostgreSQL 17's own synchronization of slots was not tried with it.

Commands have no watch, and still wait `connect_timeout` for a silent first host.

## Details that the manual leaves out

### Failover

From PostgreSQL 17 on, Tidemark makes its slot with `failover`. The rest is PostgreSQL's usual set-up:

```
# on the primary
synchronized_standby_slots = 'standby1'

# on the standby
primary_slot_name = 'standby1'
primary_conninfo = 'host=db1 dbname=ledger ...'   # with a dbname
hot_standby_feedback = on
sync_replication_slots = on
```

The standby is ready once its `pg_replication_slots` shows Tidemark's slot as `synced` and not `temporary`. Give Tidemark an
address that follows the primary, or the addresses of both servers: `postgresql://tidemark@db1:5432,db2:5432/ledger`. It takes the
first that is a primary, so fence the old one. A database that is read-only by default is used only if no host is writable. Capture and gate nodes keep asking all listed hosts. They leave one that has been
silent for 1.5 s as soon as another is a primary on a newer timeline. Behind a single address, a silent server is abandoned after 30 s.

**Patroni drops replication slots that it does not know,** when it restarts the server. Put `ignore_slots: [{type: logical, plugin: pgoutput}]` into
`patronictl edit-config`. `check` reminds you of that.

**`synchronized_standby_slots` is what makes a failover safe.** The primary then sends Tidemark nothing that the standby has not
flushed. So the standby's lag is added to the replica's, and while the standby is down the replica stands still, with a warning in
`status`. Clear the setting on a standby that you promote, if it names slots that are not there. Without the setting a failover
works only if the standby happened to have all that Tidemark had read.

`synchronous_standby_names` must name its standbys, which may be Tidemark's keepers. If it matches `tidemark capture`, as `'*'` does, the source would take Tidemark for
one. So `check` refuses that, and capture stops until the setting is changed. While the setting is not empty, Tidemark's slot passes an LSN only once
all transactions that were open there have ended, since one may wait for a standby. Tidemark's own commits wait for none, except those of a planned promotion,
which does not begin while a synchronous standby is missing.
