package tidemark.node.io.replica.ddl;

import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.core.schema.UserType;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.storage.GeneratedColumnCheck;

/**
 * Proves again that a copy computes virtual columns, and sorts multiranges of text, as the source
 * does. A library may have been upgraded since the last proof, and no write would notice that.
 */
public record RenewedProofs(Session session) {
  /** Comes before the copy is opened. Quarantines each table whose proof fails. */
  public void closeUnproven() throws SQLException {
    Catalog catalog = new CatalogVersions(session).latest().catalog();
    Map<Integer, String> failures = new HashMap<>();
    Map<Integer, String> brokenTypes = new HashMap<>();
    for (UserType type : catalog.types()) {
      Optional<String> failure =
          type.isSortedByLocale()
              ? failureOf(type.statement())
              : type.parts().stream()
                  .filter(brokenTypes::containsKey)
                  .map(brokenTypes::get)
                  .findAny();
      failure.ifPresent(why -> brokenTypes.put(type.id(), why));
    }
    for (Table table : catalog.tables()) {
      if (catalog.closed().containsKey(table.id())) {
        continue;
      }
      brokenTypes.forEach(
          (type, why) -> {
            if (table.uses(Set.of(type))) {
              failures.put(table.id(), why);
            }
          });
      if (table.computed().stream().anyMatch(column -> !column.stored())) {
        failureOf(new GeneratedColumnCheck(table).ofAll())
            .ifPresent(why -> failures.put(table.id(), why));
      }
    }
    if (!failures.isEmpty()) {
      close(failures);
    }
  }

  private void close(Map<Integer, String> failures) throws SQLException {
    session.execute("BEGIN; " + CatalogVersions.EXCLUSIVELY);
    Catalog catalog = new CatalogVersions(session).latest().catalog();
    Lsn from = new Lsn(session.number("SELECT lsn FROM tidemark.consistent"));
    for (Map.Entry<Integer, String> each : failures.entrySet()) {
      if (catalog.table(each.getKey()).isPresent()) {
        new QuarantineTable(session).add(catalog, each.getKey(), from, each.getValue());
      }
    }
    session.execute("COMMIT");
  }

  /** A proof raises 0A000. Any other rejection comes from a schema change that has overtaken it. */
  private Optional<String> failureOf(String proof) throws SQLException {
    try {
      session.execute("BEGIN; " + proof + "; ROLLBACK");
      return Optional.empty();
    } catch (SQLException e) {
      if (!Database.isRejection(e)) {
        throw e;
      }
      session.execute("ROLLBACK");
      return Optional.of(Database.firstLine(e)).filter(unused -> "0A000".equals(e.getSQLState()));
    }
  }
}
