package tidemark.node.io.replica.versions.storage;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.storage.TrustedNames;
import tidemark.node.io.replica.storage.UnfitIndex;

/**
 * A table's indexes other than its key. They are told apart by their definitions as this server
 * prints them, which follow a renamed column by themselves.
 */
public final class SecondaryIndexes {
  /** The index's expression fails on it, or it is too long. */
  private static final String UNFIT_VALUE = "22...|54000";

  private static final String HAS_UNCOMMITTED_ROWS =
      "SELECT true FROM tidemark_data.tag_range WHERE state <> 'COMMITTED' AND ? = ANY (tables) LIMIT 1";

  private record Built(String name, String definition, boolean valid) {}

  private enum Outcome {
    BUILT,
    LEFT_OUT,
    /** An old or rolled-back version, which the source lacks, does not fit. It goes in time. */
    TOO_EARLY,
    /** The table's definition has changed meanwhile, so the failure says nothing of the index. */
    OUTDATED
  }

  /** Tells whether the table's storage still has the definition that this instance was given. */
  @FunctionalInterface
  public interface DefinitionCheck {
    boolean isCurrent() throws SQLException;
  }

  private final Session session;
  private final TableLayout layout;

  public SecondaryIndexes(Session session, Table table) {
    this.session = session;
    layout = new TableLayout(table);
  }

  /** Within a transaction, and holding up the table's writers. */
  public void createMissing() throws SQLException {
    for (String storage : List.of(layout.current(), layout.undo())) {
      for (String definition : missing(storage)) {
        session.execute("SAVEPOINT building");
        boolean built = create("", storage, definition, () -> true) == Outcome.BUILT;
        session.execute(built ? "RELEASE building" : "ROLLBACK TO building; RELEASE building");
      }
    }
  }

  /** The same for a table of any size. No lock is waited for once the work has begun. */
  public void createAfterLoad() throws SQLException {
    session.execute(
        "LOCK %s, %s IN SHARE MODE; SET LOCAL maintenance_work_mem = '256MB'; SET LOCAL max_parallel_maintenance_workers = 7"
            .formatted(layout.current(), layout.undo()));
    createMissing();
  }

  /**
   * Outside any transaction. It waits for old readers, and holds up no one. Returns false if it has
   * to be called again later, as when a schema change has overtaken it.
   */
  public boolean reconcile(DefinitionCheck check) throws SQLException {
    boolean complete = true;
    for (String storage : List.of(layout.current(), layout.undo())) {
      Set<String> missing = new LinkedHashSet<>(layout.indexes().wantedOn(storage));
      for (Built index : built(storage)) {
        if (!index.valid() || !missing.remove(index.definition())) {
          if (!check.isCurrent()) {
            return false;
          }
          complete &= dropConcurrently(index);
        }
      }
      for (String definition : missing) {
        Outcome outcome =
            check.isCurrent()
                ? create("CONCURRENTLY", storage, definition, check)
                : Outcome.OUTDATED;
        if (outcome == Outcome.OUTDATED) {
          return false;
        }
        complete &= outcome != Outcome.TOO_EARLY;
      }
    }
    return complete;
  }

  /** Returns false while a user's view depends on it, by a constant of {@code regclass}. */
  private boolean dropConcurrently(Built index) throws SQLException {
    try {
      session.execute("DROP INDEX CONCURRENTLY IF EXISTS tidemark_data." + index.name());
      return true;
    } catch (SQLException e) {
      if (!"2BP01".equals(e.getSQLState())) {
        throw e;
      }
      return false;
    }
  }

  /** Writes some rows, and returns the error with which the server rejects them. */
  @FunctionalInterface
  public interface TrialWrite {
    Optional<SQLException> run() throws SQLException;
  }

  /**
   * Within a transaction: drops the indexes with which the write fails. Returns false if it fails
   * without any of them too.
   */
  public boolean dropThoseThatFail(TrialWrite write) throws SQLException {
    if (layout.table().indexes().isEmpty()
        && !tablesByIndexName(session).containsValue(layout.table().id())) {
      return false;
    }
    session.execute("LOCK " + layout.versions());
    // An index that is newer than the table's last change may need that.
    session.execute(layout.indexes().compressInUndo(column -> true));
    List<Built> all = new ArrayList<>(built(layout.current()));
    all.addAll(built(layout.undo()));
    if (tryWithout(all, write).isPresent()) {
      return false;
    }
    for (String definition : all.stream().map(Built::definition).distinct().toList()) {
      Map<Boolean, List<Built>> suspect =
          all.stream().collect(Collectors.partitioningBy(i -> i.definition().equals(definition)));
      Optional<SQLException> failure = tryWithout(suspect.get(false), write);
      if (failure.isPresent()) {
        drop(suspect.get(true));
        UnfitIndex.leaveOut(layout.table(), definition, failure.get());
      }
    }
    return true;
  }

  private Optional<SQLException> tryWithout(List<Built> indexes, TrialWrite write)
      throws SQLException {
    session.execute("SAVEPOINT without");
    drop(indexes);
    Optional<SQLException> failure = write.run();
    session.execute("ROLLBACK TO without; RELEASE without");
    return failure;
  }

  private void drop(List<Built> indexes) throws SQLException {
    for (Built index : indexes) {
      session.execute("DROP INDEX IF EXISTS tidemark_data." + index.name());
    }
  }

  /** All such indexes that exist now, each with the id of its table. */
  public static Map<String, Integer> tablesByIndexName(Session session) throws SQLException {
    return session
        .list(
            "SELECT relname, split_part(relname, '_', 3)::oid::int4 FROM pg_class WHERE relkind = 'i'"
                + " AND relnamespace = 'tidemark_data'::regnamespace AND relname ~ '^index_[0-9a-f]+_[0-9]+$'",
            row -> Map.entry(row.getString(1), row.getInt(2)))
        .stream()
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  private Set<String> missing(String storage) throws SQLException {
    Set<String> missing = new LinkedHashSet<>(layout.indexes().wantedOn(storage));
    built(storage).stream().filter(Built::valid).map(Built::definition).forEach(missing::remove);
    return missing;
  }

  /** {@code IS TRUE} keeps the planner from starting with the indexes of all tables. */
  private List<Built> built(String storage) throws SQLException {
    return session.list(
        "SELECT relname, substring(pg_get_indexdef(oid) FROM '(?s)^.*? USING (.*)$'), indisvalid"
            + " FROM pg_index JOIN pg_class ON oid = indexrelid"
            + " WHERE indrelid = to_regclass(?) AND (relname ~ '^index_') IS TRUE",
        row -> new Built(row.getString(1), row.getString(2), row.getBoolean(3)),
        storage);
  }

  private Outcome create(String how, String storage, String definition, DefinitionCheck check)
      throws SQLException {
    boolean hasOtherRows =
        storage.equals(layout.undo())
            || session.queryBoolean(HAS_UNCOMMITTED_ROWS, layout.table().id());
    try {
      session.execute(TrustedNames.in(definition));
      session.execute(layout.indexes().on(how, storage, definition));
      return Outcome.BUILT;
    } catch (SQLException e) {
      if (hasOtherRows && Objects.toString(e.getSQLState(), "").matches(UNFIT_VALUE)) {
        return Outcome.TOO_EARLY;
      }
      if (Database.isRejection(e) && !check.isCurrent()) {
        return Outcome.OUTDATED;
      }
      UnfitIndex.leaveOut(layout.table(), definition, e);
      return Outcome.LEFT_OUT;
    }
  }
}
