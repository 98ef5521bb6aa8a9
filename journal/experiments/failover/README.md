# Failover times on separate machines

What produced [the failover goals' figures](../../fault-costs.md#the-failover-goals) and [the journal's](../../failover-times.md). It is not part of the build.
It needs 18 Linux machines with root, Java, `psql`, Python 3 and a user `postgres`.

| File | What it does |
|---|---|
| `kit.sh` | Builds this checkout, and gathers all that a machine needs |
| `machine.sh` | One machine's part: it starts its role, follows a timetable of faults, and reports |
| `Recorder.java` | The bank's load on the source, and the lab's checker, with each second's lag |
| `stalls.py` | Logs the stalls of the machine itself |
| `timeline.py` | On one machine: runs a scenario, and merges its lag with the logs of nodes, collectors and servers |
| `heap.sh` | On one machine: runs the bench, and counts its nodes' live heap |
| `one-channel-first.patch` | Gives a returning node [one channel first](../../handing-over.md#one-channel-first). It gained nothing |
| `links.py` | On one machine: three nodes in network namespaces, with a narrow, half-cut or silent link |
| `rolls.py` | On one machine: the timeline of [each schema change behind two heads](../../rolls-behind-heads.md) |
| `runs.txt` | The reports of the published runs. After the colon is the worst lag of each second, in ms |

| Variable | |
|---|---|
| `FAILOVER_HOSTS` | All names, with spaces between them: the client (0), the source (1), ZooKeeper (2 to 4), bookies (5 to 7), capture (8, 9), gates (10, 11), heads (12, 13), the copies of shard 0 (14, 15) and of shard 1 (16, 17) |
| `FAILOVER_HOST` | This machine's name |
| `FAILOVER_DISK`, `FAILOVER_WORK`, `FAILOVER_LOG` | Folders for the data, for binaries and process ids, and for the logs |
| `FAILOVER_RATE`, `FAILOVER_DECODING`, `FAILOVER_JAVA` | Optional: 5000, `logical`, `java` |

```sh
./kit.sh /tmp/kit            # and copy that folder to every machine
TOUR="8:kill 2:kill 14:kill 3:kill 5:kill 4:kill 15:kill 9:freeze 2:freeze 14:freeze 3:freeze 6:freeze 15:freeze 4:freeze
      8:cut 2:cut 14:cut 3:cut 7:cut 15:cut 4:cut 6:slow - -"
# On every machine. Start 9 and 11 some 20 s late, so that 8 and 10 lead. T is a Unix time a minute ahead.
./machine.sh start
./machine.sh tour $T 15 $TOUR
# On the client, afterwards. The file "check" then gets the comparison of all rows.
touch $FAILOVER_LOG/stop
./machine.sh report $T 15 $TOUR
```

`cut` and `slow` only name a slot. Whatever runs the machines has to drop that machine's packets for 6 s, or limit its disk to 20 operations and 2 MB a second for 30 s.
Each machine's file `faults` says whether it was ZooKeeper's leader, or a copy that was being read. `machine.sh bulk`, on the client, adds schema changes and large transactions.
