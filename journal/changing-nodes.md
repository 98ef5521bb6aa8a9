# Changing the nodes of a running cluster

## The problem
A dead node could be replaced under a new name only by restarting both others beside it, which cost 29 s of lag. The number of ZooKeeper servers could not change at all.

## ZooKeeper's servers
| Option | Against |
|---|---|
| ZooKeeper's own reconfiguration | It keeps a second list of members in its data, which travels with the votes. A server that [distrusts its disk](old-disks.md) would have to count witnesses across lists that it learns in mid-election, and the list could disagree with [our record](changing-sites.md) after a killed command. Not built |
| The new node takes the old one's id | If the old one returns, two servers vote under one id. Not built |
| **Each server restarts within its process, with the list of the record** | ZooKeeper pauses for a second or two. Only a schema change waits for it |

The servers take a change up one by one, so two lists are in use. With one server more or less, their majorities overlap. A replacement is the hard case: `a b` is a majority of the old list, and `c d` of the new.
But `d` is empty, and follows no one until `b` and `c` have both answered it. ZooKeeper answers any caller, so it is patched to ignore the votes and connections of a server that is not in its list.
Then `d` counts only once `b` has left the old list. `Quorum` refuses every larger change.

The bookies needed little: a ledger that has lost a bookie was already repaired onto a spare. A bookie now runs only while it is a member, and all count as catching up again after a change.
A killed bookie stays registered for 20 s, and again as long after ZooKeeper's restart. The command waits that out; no frame does.

## What each step gained
The variant `node-replaced` at the small size, on four cores that it saturates; one run each. The figure includes killing two nodes, whose roles differed from run to run.

| Step | Worst lag |
|---|---|
| Editing the file, and two restarts | 29 s |
| The command. All roles restart at once, and ZooKeeper 4 s later | 10.0 s |
| Capture and apply keep running, and only the gate's term ends | 3.0 s, of which the change itself 2.2 |

## Wrong guesses
- **"ZooKeeper can restart at once."** Beside a dead node, the first restart takes the quorum away before the second node has read the record, so the two pauses follow each other, with no gate meanwhile. Hence the 4 s.
- **"An election takes a second."** Going from three servers to four once took 16 s, which is `initLimit`: for so long a leader waits for voters that do not follow it, while the others may have no majority without it.
  It now waits 2 s, and twice as long each further time. The next such change took 6 s, and cost no lag.
- **"The links follow by themselves."** They had followed only because the roles restarted. The scenario stopped when a new node became the gate, and capture had no link to it.

## The new node's logins
A node with a wrong password used to join, and could then win a role. The command now waits for it to start, and sends the proposal that `reload` sends.

| Option | Against |
|---|---|
| The command tries the logins | It has its own machine's file, `~/.pgpass` and firewall |
| The new node tries all, and any failure refuses | The machine that died may have had a copy too, and the repair would wait for that |
| Every node tries the logins of its file, and a failure that they share is excused | One wrong file, copied to all, would pass |
| **The new node tries those of its file, and the others those that they use; a shared failure is excused** | The command cannot run ahead of the node. Chosen |

It tries a plain connection. Whether the source also admits the node for replication is left to `tidemark check`.

## Not done
ZooKeeper and the bookies are not under the simulation, so neither is a change of them. One test has a real quorum with two lists.

## Details that the manual leaves out

### From day to day

All commands work from any machine that has the file and a certificate. A node reads the file when it starts, and its sites and nodes again at a reload.
Monitoring and the runbook cover what goes wrong.

| To | |
|---|---|
| Restart a node, or change a setting | One node at a time; only an upgrade restarts all together. Stop a node only while `status` shows it as *safe to stop*. On `SIGTERM` it first hands over its roles, for at most 10 s |
| Replace a node's machine | Start a node with the same name, host and port on an empty data directory. It is refilled from the others |
| Replace, add or remove a node | `tidemark nodes` |
| Replace a copy or a head | Put an empty database at the same address. It is built while the others serve |
| Move a single server to another machine or data directory | Give the new one its address. The former may still answer, so the new one opens only once you confirm that it is stopped; the status gives the statement. With `plain-role`, Tidemark cannot tell, so stop it first |
| Add an apply node, a copy, a head or a site | Add it to the file everywhere, start any new node, and run `tidemark reload` |
| Take a lost copy out | Shut it down for good, remove it from the file everywhere, and run `tidemark reload`. A head that has to open then waits until the other copies have applied all that is queued |
| Hold every site at one LSN | `tidemark pause`, then `tidemark resume` |
| Stop everything | Stop the nodes in any order. The source retains WAL until they are back |
| Make a site one writable database | `tidemark promote --site NAME` |
| Remove it all | Stop the nodes, and run `tidemark destroy` on each machine |

A silent gate is replaced only by a node that was a gate in its file, and whose own file has all of its gates. So take a lost gate out of the file only once another leads.
A single server's own apply nodes change only while one of the former ones is connected. If none is left, the status gives a statement by which you confirm that.

If most bookies are lost, stop all nodes, take those out of the file, and run `tidemark reload --stopped` on each machine. The queues are then made anew from the source.

### Replacing or adding

1. Put the new node into the file, and take the old one out. Copy the file to every machine.
2. With TLS, run `tidemark certs`, and give the new machine its files.
3. Start the new node, and run the command, in either order.

```console
$ tidemark nodes replace n1 n4 --config cluster.toml
trying the logins of node n4 ...
changing the list of nodes ...
waiting for node n4 to catch up ...
Done. The nodes are n2, n3, n4. The data directory of n1 may be deleted.
```

The command waits for the new node to start, and has it try its logins. It then moves the old node's roles, if that runs, and changes the record of the nodes in one write, and the old node exits with 0.
The new ZooKeeper server counts only once it has caught up, and the others ignore the old one if it ever returns.

The command exits with 0 once the new node has caught up and the old node's frames have been copied. After `--timeout`, an hour by default, it exits with 1, and the cluster goes on with the change.
A `replace` or `add` that was interrupted can be repeated. With `--json` it prints `{"nodes": [...]}`.

### What is refused

Nothing is changed if:

| The change | Do this instead |
|---|---|
| Adds a node that cannot log in to a database that the others can use | Mend its file or `~/.pgpass`. If the file's `source` was wrong, restart the node |
| Adds a node for a `site` that the cluster does not have | Add the site with `tidemark reload` first |
| Leaves no node for a role | Add one first |
| Leaves fewer than three queue nodes, or fewer than `queue.copies` | Replace the node, or add one first |
| Takes away a queue node that runs, while another is down or catching up, or with `queue.copies` below 3 | Wait until it is safe to stop. With two copies, stop it first |
| Leaves the healthy ZooKeeper servers without a majority | Replace the dead node first |
| Begins with one ZooKeeper server or fewer than three queue nodes, or changes `coordination` or `queue` in a node's roles | Stop all nodes, edit the file, and run `tidemark reload --stopped` on each machine that has a data directory |
| Gives a ZooKeeper server the id of another, as one name in about forty does | Choose another name |

To go from three nodes to five, add them one after the other.

### A planned stop

On `SIGTERM`, a node that is safe to stop hands over capture, the gate and its channels, one after the other, for at most 10 s. Only then does it stop its bookie and ZooKeeper server.
`tidemark nodes handover` does the same with no such limit. A node that has handed over still takes a role if no other node is left for it.

The status lists each node that is down, catching up or handing over. Meanwhile it shows no node as safe to stop that the cluster then depends on.

One spare capture node decodes the source's WAL behind the leader, so that a takeover can go on from there.
