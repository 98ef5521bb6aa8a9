/**
 * The durable queues: for each channel, and for the manifests, a {@link
 * tidemark.node.io.queue.LedgerChain} of BookKeeper ledgers whose entries are frames.
 *
 * <p>A ledger has one writer and cannot be reopened, so a writer moves on to a new one whenever the
 * old one is large or has failed. The chain, kept in ZooKeeper, says at which frame each ledger
 * begins. Whatever an old ledger holds beyond the start of the next is ignored.
 *
 * <p>No frame waits for ZooKeeper, which may be recovering from the loss of the same machine as a
 * bookie. A writer changes ledgers by writing to both for a while, and announces the new ledger to
 * readers with its watermarks.
 *
 * <p>A new capture attempt first writes its fencing token into the chain and then fences the last
 * ledger. From then on its predecessor can neither append to that ledger nor add another.
 *
 * <p>This package is the BookKeeper client's side. The embedded bookies are in {@code
 * tidemark.node.role.queue}.
 */
package tidemark.node.io.queue;
