/**
 * The queue role: a BookKeeper storage node, or <em>bookie</em>, in this process.
 *
 * <p>With a replication factor above one, each bookie repairs its own share of the ledgers ({@code
 * LedgerRepair}), and after every start it trusts its disk only once it has caught up: see {@code
 * journal/old-disks.md}.
 */
package tidemark.node.role.queue;
