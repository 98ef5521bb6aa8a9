package tidemark.node.io.replica.view;

import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import tidemark.core.log.Lsn;
import tidemark.core.schema.ParentTable;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.layout.CatalogDiff;

/**
 * The members that a parent has gained since it last changed in any other way. Its view shows each
 * from its own LSN on, and so goes on answering older snapshots.
 *
 * @param floor the lowest LSN that the view can show
 */
record Attachments(Lsn floor, Map<Integer, Lsn> since) {
  /**
   * Empty unless all that has happened to the parent is that it gained members at this commit. It
   * records them.
   */
  static Optional<Attachments> after(
      Session session, CatalogDiff diff, ParentTable before, ParentTable after)
      throws SQLException {
    int id = after.id();
    Set<Integer> gained = new HashSet<>(after.members());
    before.members().forEach(gained::remove);
    if (!after.withOnly(before.members()).equals(before)
        || before.members().stream().anyMatch(diff.tables()::contains)
        || diff.before().isClosed(id)
        || diff.after().isClosed(id)
        || !diff.before().limits().on(id).equals(diff.after().limits().on(id))) {
      gained.clear();
    }
    List<Map.Entry<Integer, Lsn>> rows =
        session.list(
            "SELECT * FROM tidemark_data.attach(?, ?)",
            row -> Map.entry(row.getInt(1), new Lsn(row.getLong(2))),
            id,
            gained.stream().mapToInt(Integer::intValue).toArray());
    Map<Integer, Lsn> since =
        rows.stream()
            .filter(row -> row.getKey() != id)
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    return rows.stream()
        .filter(row -> row.getKey() == id)
        .findFirst()
        .map(floor -> new Attachments(floor.getValue(), since));
  }
}
