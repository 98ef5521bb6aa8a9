package tidemark.node.io.definitions;

import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import tidemark.core.log.Lsn;
import tidemark.core.source.WalEvent;

/**
 * The commits with DDL that capture has decoded, and that no reading of the definitions covers yet.
 *
 * <p>The event trigger writes the message "ddl" for each DDL command. It is not signed: a forged
 * one causes one more look at the catalogs, and at worst a needless warning.
 */
public final class UnreadDdl {
  /** Beyond this many, the newest replaces the one before it. */
  private static final int MAX_COMMITS = 256;

  /** A transaction with DDL. */
  record Commit(Lsn lsn, int xid) {}

  private final String prefix;

  /** For the reader's thread alone. */
  private final Set<Integer> openTransactions = new HashSet<>();

  private final NavigableMap<Lsn, Commit> commits = new TreeMap<>();

  public UnreadDdl(String prefix) {
    this.prefix = prefix;
  }

  /** Has to be given every event of the stream, before unsigned messages are dropped. */
  public void observe(WalEvent event) {
    if (event instanceof WalEvent.LogicalMessage logicalMessage
        && logicalMessage.prefix().equals(prefix)
        && logicalMessage.content().equals("ddl")) {
      openTransactions.add(logicalMessage.context().xid());
    } else if (event instanceof WalEvent.Abort abort && abort.context().savepoint() == 0) {
      openTransactions.remove(abort.context().xid());
    } else if (event instanceof WalEvent.Commit commit
        && !openTransactions.isEmpty()
        && openTransactions.remove(commit.xid())) {
      add(new Commit(commit.commit().lsn(), commit.xid()));
    }
  }

  private synchronized void add(Commit commit) {
    if (commits.size() == MAX_COMMITS) {
      commits.pollLastEntry();
    }
    commits.put(commit.lsn(), commit);
  }

  synchronized List<Commit> all() {
    return List.copyOf(commits.values());
  }

  /** The first of them above the LSN; zero if there is none. */
  synchronized Lsn firstAbove(Lsn lsn) {
    Lsn first = commits.higherKey(lsn);
    return first == null ? Lsn.ZERO : first;
  }

  synchronized void markRead(List<Commit> read) {
    read.forEach(commit -> commits.remove(commit.lsn()));
  }
}
