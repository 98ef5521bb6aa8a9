package tidemark.node.io.replica.versions;

import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.site.Adoption;
import tidemark.node.io.replica.versions.storage.TableLayout;
import tidemark.node.io.replica.versions.tag.TaggedRows;

/** A table of current rows goes below the storage that a sync has made for the new OID. */
final class VersionAdoption implements Adoption {
  @Override
  public String functions() {
    return Sql.load(getClass(), "adopt.sql");
  }

  /** The names of its storage have the OIDs in them. */
  @Override
  public Set<Integer> staying(Catalog before, Catalog after, Map<Integer, Integer> heirs) {
    return Set.of();
  }

  @Override
  public void setAside(
      Session session,
      Map<Integer, Table> withRows,
      Map<Integer, Integer> heirs,
      Set<Integer> staying)
      throws SQLException {
    // The rows of a large transaction that the stop has rolled back may still be there.
    session.execute(
        "UPDATE tidemark_data.tag_range SET tables = retired WHERE state <> 'COMMITTED'");
    Set<String> done = Set.copyOf(session.texts("SELECT heir FROM tidemark_switchover.kept"));
    for (Map.Entry<Integer, Table> each : withRows.entrySet()) {
      TableLayout layout = new TableLayout(each.getValue());
      if (!done.contains(Integer.toString(each.getKey()))) {
        session.execute(
            """
            BEGIN; %1$s;
            INSERT INTO tidemark_switchover.kept VALUES ('%2$d', '%3$s'::regclass);
            ALTER TABLE %3$s NO INHERIT %4$s;
            ALTER TABLE %3$s SET SCHEMA tidemark_switchover;
            COMMIT
            """
                .formatted(
                    TaggedRows.revokeAll(layout.table()),
                    each.getKey(),
                    layout.current(),
                    layout.versions()));
      }
    }
    session.execute(TaggedRows.FORGET_ALL);
  }

  @Override
  public String renumbering() {
    return "";
  }

  @Override
  public List<Map<Integer, String>> scripts(
      Catalog held, Collection<Table> tables, boolean restamps, boolean wasPrimary) {
    return tables.stream()
        .map(
            table ->
                Map.of(
                    table.id(),
                    "SELECT tidemark_switchover.adopt('%d', '%s', %b, %b)"
                        .formatted(
                            table.id(), new TableLayout(table).current(), restamps, !wasPrimary)))
        .toList();
  }
}
