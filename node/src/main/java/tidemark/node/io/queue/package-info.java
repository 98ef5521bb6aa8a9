/**
 * The durable queues: for each channel, and for the manifests, a {@link
 * tidemark.node.io.queue.LedgerChain} of BookKeeper ledgers whose entries are frames.
 *
 * <p>A ledger has one writer and cannot be reopened, so a writer moves on to a new one whenever the
 * old one is large or has failed. The chain, kept in ZooKeeper, says at which frame each begins.
 * Whatever an old ledger holds beyond the start of the next is ignored.
 *
 * <p>No frame waits for ZooKeeper, which may be busy with the loss of the same machine as a queue
 * node. A writer changes ledgers by writing to both for a while, and its marks tell the readers.
 *
 * <p>A new capture attempt first writes its number into the chain and then fences the last ledger.
 * From then on its predecessor can neither append to that ledger nor add another.
 *
 * <p>This is the client's side. The nodes that store the ledgers are in {@code server}.
 */
package tidemark.node.io.queue;
