package tidemark.node.command.export;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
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
import tidemark.node.io.replica.ddl.SchemaAtLsn;
import tidemark.node.io.replica.versions.cutoff.CutoffTable;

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

  /** For each of these cut-offs that some copy can tell of. One that lags cannot. */
  public static List<ChangedTables> of(Site site, Collection<Lsn> cutoffs) {
    Map<Lsn, ChangedTables> known = new TreeMap<>();
    for (Copy copy : site.copies()) {
      if (known.keySet().containsAll(cutoffs)) {
        break;
      }
      try (Scope scope = new Scope()) {
        Session session =
            Database.replica(copy.uri()).open(scope, "cutoff").withNetworkTimeout(TIMEOUT);
        Map<Lsn, Set<Integer>> changed = new CutoffTable(session).changedSinceEach();
        for (Lsn lsn : cutoffs) {
          if (changed.containsKey(lsn) && !known.containsKey(lsn)) {
            SchemaAtLsn.catalogOn(session, lsn)
                .ifPresent(then -> known.put(lsn, in(site, lsn, then, changed.get(lsn))));
          }
        }
      } catch (SQLException e) {
        LOG.debug("cannot read the cut-offs of {}", copy.name(), e);
      }
    }
    return List.copyOf(known.values());
  }

  private static ChangedTables in(Site site, Lsn lsn, Catalog then, Set<Integer> changedSince) {
    List<String> changed = new ArrayList<>();
    List<Closed> closed = new ArrayList<>();
    for (Table table : then.tables()) {
      ClosureReason closure = then.closed().get(table.id());
      if (closure != null) {
        closed.add(new Closed(table.qualifiedName(), closure.cause().needsOperator()));
      } else if (changedSince.contains(table.id())) {
        changed.add(table.qualifiedName());
      }
    }
    return new ChangedTables(site.name(), lsn.toString(), changed, closed);
  }
}
