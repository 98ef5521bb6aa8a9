# A node that is cut off from the databases alone keeps its role

Open. Stop.

**Found by.** A tester of the core.

**How it showed.** One node lost its way to the databases for 60 s, and still reached the other nodes. The cluster stood still all that time, though a spare reached everything.
So it did whether that node led capture, led the gate, or only applied. With the gate and two heads, readers were refused too, since the lease ran out. No answer was wrong.
The status blamed the database, or a large transaction, and did not name the node. A node that is cut off from everything is replaced within 2 s.

**Cause.** A term ends only by the leader's silence (`Candidate`), and an apply node has channels for as long as its link to the gate lasts (`ChannelAssigner`). Each tries its databases again for ever.

**What was tried.** Nothing was built. A leader cannot tell this from a database that is down. If it resigned in both cases, every outage of a database would rotate the leaders:
each new capture fences all queues, and each new gate interrupts the healthy sites too. So a spare has to show that it reaches all that the leader does, and more, and the gate has to
compare that for each apply node and copy. That changes the elections and the assignment of channels, and has yet to be designed in the simulation.

**Cost.** None; nothing was changed.

**How to avoid it.** If the status waits for a database that is up, look for failed connections in each node's log, and stop the node that has them. A spare then takes over.

**Test.** `capture_is_cut_off_from_the_source`, `gate_is_cut_off_from_the_head` and `apply_node_is_cut_off_from_the_copy` in [it/known-issues](../../it/known-issues), expected to fail.
