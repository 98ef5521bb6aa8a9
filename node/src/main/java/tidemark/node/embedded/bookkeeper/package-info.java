/**
 * The queue role: a BookKeeper storage node, or <em>bookie</em>, in this process.
 *
 * <p>With several copies, each node looks after its own share of the ledgers ({@code
 * LedgerRepair}), and trusts its disk only after it has caught up, at every start. The rest makes
 * BookKeeper safe on a disk that fills up or loses power: see {@code journal/full-disks.md}.
 */
package tidemark.node.embedded.bookkeeper;
