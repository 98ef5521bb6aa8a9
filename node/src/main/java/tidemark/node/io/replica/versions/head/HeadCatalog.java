package tidemark.node.io.replica.versions.head;

import java.sql.SQLException;
import java.util.Optional;
import java.util.function.UnaryOperator;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.ReducedCatalog;
import tidemark.core.schema.Catalog;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;

/**
 * The catalog in a head's row. One session parses it once for each version of that row, and not at
 * all if it has written that version itself.
 */
final class HeadCatalog {
  private static final String VERSION = "concat(xmin, ctid)";

  /**
   * What the row says.
   *
   * @param held as much of the source's catalog as the head could create
   * @param resyncedAt the LSN of the last resync of all tables that the head has met
   */
  record Stored(Catalog held, Catalog source, Lsn since, Lsn resyncedAt) {
    Stored map(UnaryOperator<Catalog> change) {
      return new Stored(change.apply(held), change.apply(source), since, resyncedAt);
    }

    Stored after(ReducedCatalog made, Lsn lsn) {
      return new Stored(made.held(), made.source(), lsn, resyncedAt);
    }

    boolean precedesResync() {
      return !since.covers(resyncedAt);
    }
  }

  private final Session session;
  private String version = "";
  private Stored known = new Stored(Catalog.EMPTY, Catalog.EMPTY, Lsn.ZERO, Lsn.ZERO);

  HeadCatalog(Session session) {
    this.session = session;
  }

  /** Locks the row, unless it has a later catalog. */
  Optional<Stored> upTo(Lsn lsn) throws SQLException {
    Optional<String> found =
        session.first(
            "SELECT " + VERSION + " FROM tidemark_data.head WHERE since <= ? FOR UPDATE",
            row -> row.getString(1),
            lsn.bits());
    if (found.isPresent() && !found.get().equals(version)) {
      known = read();
      version = found.get();
    }
    return found.map(unused -> known);
  }

  void write(Stored next) throws SQLException {
    version =
        session.text(
            "UPDATE tidemark_data.head SET since = ?, catalog = ?, source = ?, lags = false RETURNING "
                + VERSION,
            next.since().bits(),
            Json.write(next.held()),
            next.source().equals(next.held()) ? "" : Json.write(next.source()));
    known = next;
  }

  private Stored read() throws SQLException {
    return session
        .first(
            "SELECT catalog, source, since, resynced_at FROM tidemark_data.head",
            row -> {
              Catalog held = Json.read(row.getString(1), Catalog.class);
              String source = row.getString(2);
              return new Stored(
                  held,
                  source.isEmpty() ? held : Json.read(source, Catalog.class),
                  new Lsn(row.getLong(3)),
                  new Lsn(row.getLong(4)));
            })
        .orElseThrow();
  }
}
