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
