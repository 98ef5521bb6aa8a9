package tidemark.node.replica.revision;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Session;
import tidemark.node.replica.Replica;
import tidemark.node.replica.UnbuiltException;
import tidemark.node.replica.layout.Indexes;
import tidemark.node.task.Scope;

/**
 * Builds the indexes of large tables, and drops all that the source has dropped, in the background.
 */
public final class IndexBuilder {
  private static final long PAUSE_MILLIS = 500;
  private static final long RETRY_MILLIS = 2000;

  private final Session session;

  public IndexBuilder(Scope scope, Replica replica) throws SQLException, UnbuiltException {
    session = replica.open(scope, "index");
    session.execute("SET maintenance_work_mem = '256MB'; SET client_min_messages = error");
  }

  public void run() throws SQLException, InterruptedException {
    Revisions revisions = new Revisions(session);
    Set<Table> known = Set.of();
    Set<Table> due = new LinkedHashSet<>();
    for (long seen = -1; ; Thread.sleep(due.isEmpty() ? PAUSE_MILLIS : RETRY_MILLIS)) {
      Optional<Revisions.Entry> latest = revisions.latestAfter(seen);
      if (latest.isPresent()) {
        Set<Table> tables = Set.copyOf(latest.get().catalog().tables());
        due.addAll(Sets.difference(tables, known));
        if (latest.get().number() > seen + 1) {
          due.addAll(withIndexes(tables));
        }
        due.retainAll(tables);
        known = tables;
        seen = latest.get().number();
      }
      for (Table table : List.copyOf(due)) {
        if (new Indexes(session, table).reconcile()) {
          due.remove(table);
        }
      }
    }
  }

  /**
   * An index that was created and dropped between two looks leaves its table as it was. It has to
   * go all the same: its expression may fail on the rows that follow.
   */
  private List<Table> withIndexes(Set<Table> tables) throws SQLException {
    Set<Integer> indexed = Indexes.tablesWithAny(session);
    return tables.stream().filter(table -> indexed.contains(table.id())).toList();
  }
}
