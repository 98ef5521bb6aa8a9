# A node that is cut off from the databases alone keeps its role

Fixed. Stop.

**Found by.** A tester of the core.

**How it showed.** One node lost its way to the databases for 60 s, and still reached the other nodes. The cluster stood still all that time, though a spare reached everything.
So it did whether that node led capture, led the gate, or only applied. With the gate and two heads, readers were refused too, since the lease ran out. No answer was wrong.
The status blamed the database, or a large transaction, and did not name the node. A node that is cut off from everything is replaced within 2 s.

**Cause.** A term ends only by the leader's silence (`Candidate`), and an apply node has channels for as long as its link to the gate lasts (`ChannelAssigner`). Each tries its databases again for ever.

**Fix.** All nodes time the servers that hold replication up, and [a role leaves a node that does far worse than another](../slow-machines.md).

**Test.** The scenario `failover`, variants `capture-half-cut`, `gate-half-cut` and `apply-half-cut`; `StagedFaultsTest.aGateThatIsCutOff…`; `NodeComparisonTest`.
