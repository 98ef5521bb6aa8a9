package tidemark.node.command.export;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.ClosureReason;
import tidemark.core.schema.Table;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.collect.SchemaAtLsn;
import tidemark.node.io.replica.cutoff.CutoffTable;

/**
 * The tables that one site does not simply show at a cut-off.
 *
 * @param tables those that have been altered, rewritten or dropped since, which an export still has
 * @param closed those that were closed at that commit, whose rows of that time no replica has
 */
public record ChangedTables(String site, String lsn, List<String> tables, List<Closed> closed) {
  /** One that needs no operator was being resynced. */
  public record Closed(String name, boolean needsOperator) {}

  private static final Logger LOG = LoggerFactory.getLogger(ChangedTables.class);
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** For each cut-off that has any, by the first copy that answers. */
  public static List<ChangedTables> of(Site site) {
    for (Copy copy : site.copies()) {
      try (Scope scope = new Scope()) {
        return on(
            site, Database.replica(copy.uri()).open(scope, "cutoff").withNetworkTimeout(TIMEOUT));
      } catch (SQLException e) {
        LOG.debug("cannot read the cut-offs of {}", copy.name(), e);
      }
    }
    return List.of();
  }

  private static List<ChangedTables> on(Site site, Session copy) throws SQLException {
    List<ChangedTables> all = new ArrayList<>();
    for (Map.Entry<Lsn, Set<Integer>> each : new CutoffTable(copy).changedSinceEach().entrySet()) {
      Catalog then =
          SchemaAtLsn.on(copy, each.getKey()).map(SchemaAtLsn::catalog).orElse(Catalog.EMPTY);
      List<String> changed = new ArrayList<>();
      List<Closed> closed = new ArrayList<>();
      for (Table table : then.tables()) {
        ClosureReason closure = then.closed().get(table.id());
        if (closure != null) {
          closed.add(new Closed(table.qualifiedName(), closure.cause().needsOperator()));
        } else if (each.getValue().contains(table.id())) {
          changed.add(table.qualifiedName());
        }
      }
      if (!changed.isEmpty() || !closed.isEmpty()) {
        all.add(new ChangedTables(site.name(), each.getKey().toString(), changed, closed));
      }
    }
    return all;
  }
}
