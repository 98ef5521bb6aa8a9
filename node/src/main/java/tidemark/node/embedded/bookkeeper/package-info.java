/**
 * The queue role: a BookKeeper storage node, or <em>bookie</em>, in this process.
 *
 * <p>With a replication factor above one, each bookie repairs its own share of the ledgers ({@code
 * LedgerRepair}), and after every start it trusts its disk only once it has caught up. The other
 * classes make BookKeeper safe on a disk that fills up or loses power: see {@code
 * journal/full-disks.md}.
 */
package tidemark.node.embedded.bookkeeper;
