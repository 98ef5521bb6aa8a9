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
