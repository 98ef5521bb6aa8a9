package tidemark.core.versions.schedule;

import java.util.List;
import java.util.Optional;
import tidemark.core.apply.PendingChange;

/**
 * One transaction's channels.
 *
 * @param connection the number of the connection that is to write them
 * @param channels in the order in which they fill the batch
 * @param longLockWait its only channel has failed even alone, and may now wait long for a lock
 * @param tentative whether it is to write a {@link TentativeBatch}
 * @param beside the schema changes past whose barriers it writes, until they have ended
 * @param batchBytes how much each channel may add to the batch
 * @param mayReadAhead whether each channel may keep one read of its queue for its next turn. A read
 *     can be a whole frame, so that takes few channels.
 */
public record Turn<C>(
    int connection,
    List<C> channels,
    boolean longLockWait,
    boolean tentative,
    Optional<PendingChange> beside,
    long batchBytes,
    boolean mayReadAhead) {}
