package tidemark.node.bootstrap.load;

import com.google.common.collect.Maps;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;
import tidemark.node.base.config.Copy;
import tidemark.node.base.postgres.Database;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.ddl.FormerState;
import tidemark.node.io.replica.ddl.RetiredObjects;
import tidemark.node.io.replica.site.StorageScripts;
import tidemark.node.io.replica.versions.head.ForeignServer;
import tidemark.node.io.replica.versions.head.SchemaMarker;

/**
 * Creates the types, tables and views of a copy that is about to be filled, each in its own
 * transaction. If the server rejects some, it starts over with those in a reduced form (see {@link
 * ReducedCatalog}).
 */
final class StorageBuilder {
  /** Opening a connection takes about as long as creating so many tables. */
  private static final int SCRIPTS_FOR_EACH_CONNECTION = 10;

  private final CopyLoader loader;
  private final boolean behindHead;
  private final String place;
  private final Lsn since;
  private final StorageScripts scripts;
  private final int connections;
  private ReducedCatalog catalog = ReducedCatalog.of(Catalog.EMPTY);

  StorageBuilder(CopyLoader loader, Copy copy, Lsn since, int connections) {
    this.connections = connections;
    this.loader = loader;
    behindHead = copy.behindHead();
    place = copy.place();
    this.since = since;
    scripts = loader.layout().storageScripts(since, loader.staying());
  }

  /**
   * Returns what it could create.
   *
   * @param kept the tables that an earlier attempt has made, and that stay as they are
   * @param mayHaveTypes whether an earlier attempt may have made types
   * @param readableFrom by relation, the lowest LSN at which a single server shows it
   */
  ReducedCatalog build(
      ReducedCatalog wanted, List<Table> kept, boolean mayHaveTypes, IntFunction<Lsn> readableFrom)
      throws SQLException {
    catalog = wanted;
    loader.executeEach(loader.texts(SchemaMarker.DROP_ALL));
    loader.execute(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = current_database() AND (%s OR %s)"
            .formatted(
                ForeignServer.READERS_SESSIONS,
                behindHead ? ForeignServer.UNTOLD_SESSIONS : "false"));
    Set<Integer> keptIds = new HashSet<>(kept.stream().map(Table::id).toList());
    revokeWhereNamesMoved();
    removeAllBut(keptIds);
    if (kept.stream().noneMatch(Table::mayUseOwnTypes)) {
      createTypes(mayHaveTypes);
    } else {
      noteMissingTypes();
    }
    while (!createEach(loader.fenced(session -> scripts.tables(session, catalog.held(), keptIds)))
        || !createEach(
            loader.fenced(session -> scripts.links(session, catalog.held(), readableFrom)))) {
      removeAllBut(keptIds);
    }
    loader.fenced(
        session -> {
          scripts.coverAbsent(session, catalog);
          return catalog;
        });
    loader.fenced(
        session -> {
          scripts.reattach(session, catalog.held());
          return RetiredObjects.sweep(
              session,
              Lsn.MAX,
              List.of(),
              Integer.MAX_VALUE,
              new FormerState(session).keptObjects());
        });
    loader.execute(TypeBuilder.FINISH + "; " + CatalogVersions.begin(catalog, since));
    String replicator = loader.texts("SELECT id FROM tidemark_data.setup").get(0);
    loader.execute(SchemaMarker.createReady(replicator, place));
    return catalog;
  }

  /** First takes out of {@code kept} the tables that can no longer be held in full. */
  private void removeAllBut(Set<Integer> kept) throws SQLException {
    kept.removeAll(catalog.reductions().keySet());
    loader.pieces().forgetAllBut(kept);
    List<String> clearing =
        new ArrayList<>(loader.fenced(session -> scripts.clearing(session, catalog.held())));
    clearing.removeAll(tryInParallel(Maps.toMap(clearing, script -> script)));
    loader.executeEach(clearing);
    loader.executeEach(loader.fenced(session -> scripts.removals(session, kept)));
  }

  private void createTypes(boolean mayHaveTypes) throws SQLException {
    TypeBuilder types = new TypeBuilder(loader, catalog.source(), mayHaveTypes);
    for (UserType type : catalog.source().types()) {
      Optional<String> error = catalog.omits(type) ? Optional.empty() : attempt(types.script(type));
      if (error.isPresent()) {
        catalog = catalog.withoutTypes(List.of(type.id()), error.get());
      }
    }
  }

  /** The types stay as the earlier attempt left them, and it may have had to leave some out. */
  private void noteMissingTypes() throws SQLException {
    Optional<CatalogVersions.Entry> earlier =
        loader.fenced(session -> new CatalogVersions(session).latestAfter(-1));
    for (UserType type : earlier.map(entry -> entry.source().types()).orElse(List.of())) {
      if (!earlier.orElseThrow().catalog().types().contains(type)) {
        catalog = catalog.withoutTypes(List.of(type.id()), ReducedCatalog.missingTypeError(type));
      }
    }
  }

  /** Returns false if the catalog had to be reduced. */
  private boolean createEach(Map<Integer, String> scriptsByRelation) throws SQLException {
    Set<Integer> made = tryInParallel(scriptsByRelation);
    boolean all = true;
    for (Map.Entry<Integer, String> each : scriptsByRelation.entrySet()) {
      Optional<String> error =
          made.contains(each.getKey()) ? Optional.empty() : attempt(each.getValue());
      if (error.isPresent()) {
        catalog = catalog.reducing(List.of(each.getKey()), error.get());
        all = false;
      }
    }
    return all;
  }

  /** Returns the keys of the scripts that have committed. */
  private <K> Set<K> tryInParallel(Map<K, String> some) throws SQLException {
    int worthwhile = Math.min(connections, some.size() / SCRIPTS_FOR_EACH_CONNECTION);
    return worthwhile > 1 ? loader.tryInParallel(some, worthwhile) : Set.of();
  }

  private Optional<String> attempt(String script) throws SQLException {
    try {
      loader.execute(script);
      return Optional.empty();
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
      return Optional.of(Database.firstLine(e));
    }
  }

  /** A reader may pass a privilege on meanwhile, so this looks again until none is left. */
  private void revokeWhereNamesMoved() throws SQLException {
    for (List<String> last = List.of(); ; ) {
      List<String> left = loader.fenced(session -> scripts.revocations(session, catalog.held()));
      if (left.isEmpty()) {
        return;
      } else if (left.equals(last)) {
        throw new SQLException(
            "another table or column takes a name on the replica, and this leaves its privileges; drop the view: "
                + left.get(0),
            "57000");
      }
      loader.executeEach(left);
      last = left;
    }
  }
}
