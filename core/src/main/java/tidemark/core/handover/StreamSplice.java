package tidemark.core.handover;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import tidemark.core.log.Lsn;
import tidemark.core.source.SourceEvent;
import tidemark.core.source.WalEvent;

/**
 * Joins the events of successive decoders into one stream, in which each commit appears once. A
 * decoder may begin at or before {@link #delivered}; a transaction that it repeats is rolled back.
 */
public final class StreamSplice {
  /** No transaction has this ID. */
  private static final int NO_XID = 0;

  /** The transactions of which something has been passed on, other than {@link #current}. */
  private final Set<Integer> open = new TreeSet<>();

  /** The transaction of the last event, unless that ended it. */
  private int current = NO_XID;

  private Lsn delivered;

  public StreamSplice(Lsn start) {
    delivered = start;
  }

  /** Takes the current decoder's next event, and returns what to pass on in its place. */
  public SourceEvent pass(SourceEvent next) {
    WalEvent event = next.event();
    if (event instanceof WalEvent.Commit commit) {
      ended(commit.xid());
      if (delivered.covers(commit.commit().lsn())) {
        return rollback(commit.xid());
      }
      delivered = commit.commit().lsn();
    } else if (event instanceof WalEvent.Keepalive keepalive) {
      delivered = delivered.max(keepalive.lsn());
    } else if (event instanceof WalEvent.Abort abort && abort.context().savepoint() == 0) {
      ended(abort.context().xid());
    } else if (event instanceof WalEvent.Content content) {
      turnTo(content.context().xid());
    }
    return next;
  }

  private void turnTo(int xid) {
    if (current != xid && current != NO_XID) {
      open.add(current);
    }
    current = xid;
  }

  private void ended(int xid) {
    turnTo(xid);
    current = NO_XID;
    if (!open.isEmpty()) {
      open.remove(xid);
    }
  }

  /**
   * Ends the current decoder's stream, wherever it is. Returns rollbacks of the transactions that
   * it has begun, since the next decoder sends those again from their beginning.
   */
  public List<SourceEvent> cut() {
    turnTo(NO_XID);
    List<SourceEvent> rollbacks = open.stream().map(StreamSplice::rollback).toList();
    open.clear();
    return rollbacks;
  }

  /** Whether no transaction has been passed on in part. */
  public boolean isBetweenTransactions() {
    return current == NO_XID && open.isEmpty();
  }

  /** Whether a large transaction is open, and others have been passed on since it began. */
  public boolean isStreaming() {
    return !open.isEmpty();
  }

  /** Every commit up to this LSN has been passed on, and no other. */
  public Lsn delivered() {
    return delivered;
  }

  private static SourceEvent rollback(int xid) {
    return SourceEvent.of(new WalEvent.Abort(new WalEvent.Context(xid, 0)));
  }
}
