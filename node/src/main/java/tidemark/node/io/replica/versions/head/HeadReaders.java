package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Session;

/**
 * The readers of one head: where their reads go, how many there may be, and ending those that hang.
 */
public final class HeadReaders {
  private final Session session;
  private final Site site;
  private OptionalInt readerLimit = OptionalInt.empty();

  HeadReaders(Session session, Site site) {
    this.session = session;
    this.site = site;
  }

  /** The copies that new reads are sent to. */
  public List<Copy> copiesRead() throws SQLException {
    Map<String, Map<String, String>> servers = ForeignServer.allOptions(session);
    return site.copies().stream()
        .filter(
            copy ->
                ForeignServer.pointsAt(
                    copy,
                    servers.getOrDefault(ForeignServer.nameOf(copy.shard().number()), Map.of())))
        .toList();
  }

  /** Sets the database's connection limit, unless an operator has set a lower one. */
  public void limit(OptionalInt sessions) throws SQLException {
    if (sessions.isPresent() && !sessions.equals(readerLimit)) {
      session.call("SELECT tidemark_data.limit_readers(?)", sessions.getAsInt());
      readerLimit = sessions;
    }
  }

  /**
   * Terminates the readers that may be waiting for a copy of this shard: they wait for some foreign
   * server, have locked this shard's foreign tables, and began their transaction between these two
   * values of {@link System#nanoTime}.
   */
  public void endHung(int shard, long fromNanos, long toNanos) throws SQLException {
    session.call(
        """
        SELECT pg_terminate_backend(pid) FROM pg_stat_activity
        WHERE datname = current_database() AND state = 'active'
          AND extract(epoch FROM now() - xact_start) BETWEEN ? AND ?
          AND (wait_event_type = 'Extension' OR wait_event = 'AppendReady')
          AND pid IN (SELECT pid FROM pg_locks JOIN pg_foreign_table ON ftrelid = relation
                      JOIN pg_foreign_server s ON s.oid = ftserver WHERE srvname = ?)
        """,
        (double) (System.nanoTime() - toNanos) / 1e9,
        (double) (System.nanoTime() - fromNanos) / 1e9,
        ForeignServer.nameOf(shard));
  }
}
