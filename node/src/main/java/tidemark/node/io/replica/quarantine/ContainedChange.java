package tidemark.node.io.replica.quarantine;

import java.sql.SQLException;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import tidemark.core.quarantine.FailureSearch;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;

/**
 * Takes a server to a catalog, or as near to it as the server allows, in the caller's transaction.
 *
 * @param ddl makes the change, and can be run again after a rollback to a savepoint
 */
public record ContainedChange(Session session, Ddl ddl) {
  /** All statements that take the server from where it is to the target. */
  @FunctionalInterface
  public interface Ddl {
    void run(ReducedCatalog target) throws SQLException;
  }

  /**
   * Returns what the server now holds. Fails if the failure is no relation's own.
   *
   * @param before what the server holds now
   * @param suspects the relations that the change touches; only asked for if it fails
   */
  public ReducedCatalog make(ReducedCatalog wanted, Catalog before, Supplier<Set<Integer>> suspects)
      throws SQLException {
    Optional<SQLException> rejection = attempt(wanted, "RELEASE contained");
    if (rejection.isEmpty()) {
      return wanted;
    }
    FailureSearch.Trial<SQLException> trial =
        target ->
            attempt(target, "ROLLBACK TO contained; RELEASE contained").map(Database::firstLine);
    ReducedCatalog possible =
        new FailureSearch<>(wanted, trial).run(before, suspects.get()).orElseThrow(rejection::get);
    ddl.run(possible);
    return possible;
  }

  private Optional<SQLException> attempt(ReducedCatalog target, String afterSuccess)
      throws SQLException {
    session.execute("SAVEPOINT contained");
    try {
      ddl.run(target);
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
      session.execute("ROLLBACK TO contained; RELEASE contained");
      return Optional.of(e);
    }
    session.execute(afterSuccess);
    return Optional.empty();
  }
}
