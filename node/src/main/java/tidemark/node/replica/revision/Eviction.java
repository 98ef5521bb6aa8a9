package tidemark.node.replica.revision;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.schema.Parent;
import tidemark.core.schema.Table;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.replica.layout.Difference;

/**
 * Gets DDL past the readers of a table. It waits for its locks in short spells, so that new readers
 * do not queue behind it for long, and so that it always gives way before a deadlock is noticed.
 * Readers that are still in its way after the limit are ended, as on a hot standby.
 */
public final class Eviction {
  private static final Logger LOG = LoggerFactory.getLogger(Eviction.class);

  public static final String SHORT_SPELL = "SET LOCAL lock_timeout = '400ms'";

  private final Duration limit;
  private OptionalLong blockedNanos = OptionalLong.empty();

  public Eviction(Duration limit) {
    this.limit = limit;
  }

  public synchronized void succeeded() {
    blockedNanos = OptionalLong.empty();
  }

  /** A try has given up on a lock, and has been rolled back. */
  public synchronized void blocked(Session session, Difference difference) throws SQLException {
    long since = blockedNanos.orElse(System.nanoTime());
    blockedNanos = OptionalLong.of(since);
    Set<Integer> relations = new HashSet<>(difference.views());
    Map<Integer, Table> before = difference.before().tablesById();
    difference.after().tables().stream()
        .filter(table -> !table.equals(before.get(table.id())))
        .forEach(table -> relations.add(table.id()));
    List<String> ids = relations.stream().map(Integer::toUnsignedString).toList();
    Map<String, String> values = Map.of("ids", Sql.literal("{" + String.join(",", ids) + "}"));
    session.execute("DO " + Sql.literal(Sql.template(Eviction.class, "dislodge.sql", values)));
    if (System.nanoTime() - since < limit.toNanos()) {
      return;
    }
    List<String> views = new ArrayList<>();
    for (Parent parent : difference.before().parents()) {
      if (relations.contains(parent.id())) {
        views.add(Sql.name(parent));
      }
    }
    List<String> ended =
        session.texts(
            Sql.load(Eviction.class, "evict.sql"),
            ids.toArray(String[]::new),
            views.toArray(String[]::new));
    if (!ended.isEmpty()) {
      LOG.warn(
          "ended the readers with pid {}, which held up a schema change", String.join(", ", ended));
    }
  }
}
