package tidemark.node.replica;

import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Session;
import tidemark.node.task.Scope;

/**
 * Builds the indexes of large tables, and drops all that the source has dropped, in the background.
 */
public final class IndexBuilder {
  private static final long PAUSE_MILLIS = 500;

  private final Session session;

  public IndexBuilder(Scope scope, Replica replica) throws SQLException, UnbuiltException {
    session = replica.open(scope, "index");
    session.execute("SET maintenance_work_mem = '256MB'; SET client_min_messages = error");
  }

  public void run() throws SQLException, InterruptedException {
    Revisions revisions = new Revisions(session);
    Set<Table> done = Set.of();
    for (long seen = -1; ; Thread.sleep(PAUSE_MILLIS)) {
      Optional<Revisions.Entry> latest = revisions.latestAfter(seen);
      if (latest.isPresent()) {
        for (Table table : latest.get().catalog().tables()) {
          if (!done.contains(table)) {
            new Indexes(session, table).reconcile();
          }
        }
        done = Set.copyOf(latest.get().catalog().tables());
        seen = latest.get().number();
      }
    }
  }
}
