package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.definitions.KnownDefinitions;
import tidemark.node.io.definitions.StoredDefinitions;

/**
 * The source's catalog and definitions at one LSN. A copy keeps those of each cut-off, for exports.
 *
 * @param definitions the JSON of {@code definitions.sql}
 * @param hasAllDdl see {@link KnownDefinitions}
 */
public record SchemaAtLsn(Catalog catalog, String definitions, boolean hasAllDdl) {
  /** Empty if the copy does not have the LSN's. */
  public static Optional<SchemaAtLsn> on(Session copy, Lsn lsn) throws SQLException {
    Optional<SchemaAtLsn> stored = stored(copy, lsn);
    return stored.isPresent() ? stored : derive(copy, lsn);
  }

  /** It needs no definitions. The collector stores a catalog before it removes that. */
  public static Optional<Catalog> catalogOn(Session copy, Lsn lsn) throws SQLException {
    Optional<Catalog> derived = deriveCatalog(copy, lsn);
    return derived.isPresent() ? derived : stored(copy, lsn).map(SchemaAtLsn::catalog);
  }

  private static Optional<SchemaAtLsn> stored(Session copy, Lsn lsn) throws SQLException {
    return copy.first(
        "SELECT schema FROM tidemark_data.cutoff WHERE lsn = ? AND schema IS NOT NULL LIMIT 1",
        row -> Json.read(row.getString(1), SchemaAtLsn.class),
        lsn.bits());
  }

  /** For the collector, before it passes the cut-offs up to this LSN. */
  public static void storeUpTo(Session copy, Lsn horizon) throws SQLException {
    for (Lsn lsn : lackingUpTo(copy, horizon)) {
      Optional<SchemaAtLsn> schema = derive(copy, lsn);
      if (schema.isPresent()) {
        copy.execute(schema.get().storingAt(lsn));
      }
    }
  }

  /**
   * The cut-offs that last beyond this LSN, and whose schema only the copy's history has so far.
   */
  public static List<Lsn> lackingUpTo(Session copy, Lsn last) throws SQLException {
    return copy.list(
        "SELECT DISTINCT lsn FROM tidemark_data.cutoff, tidemark_data.shard"
            + " WHERE schema IS NULL AND expires_at IS NOT NULL AND lsn BETWEEN collected AND ? AND ended > ?",
        row -> new Lsn(row.getLong(1)),
        last.bits(),
        last.bits());
  }

  /**
   * For an LSN at or below a barrier that the copy has passed. It then has all schema changes up to
   * there, even if it has not published them.
   */
  public static Optional<SchemaAtLsn> belowBarrier(Session copy, Lsn lsn) throws SQLException {
    return withDefinitions(copy, lsn, appliedCatalog(copy, lsn));
  }

  /** The statement that keeps this for the cut-offs at that LSN. */
  public String storingAt(Lsn lsn) {
    return "UPDATE tidemark_data.cutoff SET schema = %s WHERE lsn = %d"
        .formatted(Sql.literal(Json.write(this)), lsn.bits());
  }

  private static Optional<SchemaAtLsn> derive(Session copy, Lsn lsn) throws SQLException {
    return withDefinitions(copy, lsn, deriveCatalog(copy, lsn));
  }

  private static Optional<SchemaAtLsn> withDefinitions(
      Session copy, Lsn lsn, Optional<Catalog> catalog) throws SQLException {
    if (catalog.isEmpty()) {
      return Optional.empty();
    }
    return new StoredDefinitions(copy)
        .at(lsn, catalog.get().source().definers())
        .map(
            (KnownDefinitions known) ->
                new SchemaAtLsn(catalog.get(), known.body(), known.hasAllDdl()));
  }

  private static Optional<Catalog> deriveCatalog(Session copy, Lsn lsn) throws SQLException {
    boolean isPublished =
        copy.queryBoolean(
            "SELECT lsn >= ? FROM tidemark.consistent ORDER BY writer DESC LIMIT 1", lsn.bits());
    return isPublished ? appliedCatalog(copy, lsn) : Optional.empty();
  }

  private static Optional<Catalog> appliedCatalog(Session copy, Lsn lsn) throws SQLException {
    CatalogVersions.Entry entry = new CatalogVersions(copy).at(lsn);
    return lsn.covers(entry.since()) ? Optional.of(entry.source()) : Optional.empty();
  }
}
