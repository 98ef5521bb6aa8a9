package tidemark.node.io.replica.versions.view;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import tidemark.core.log.Lsn;
import tidemark.core.schema.ParentTable;
import tidemark.core.schema.Table;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.io.replica.ddl.CatalogDiff;

/**
 * The members that a parent has gained and lost since it last changed in any other way. Its view
 * shows each for the LSNs at which it was a member. So it goes on answering until the change is
 * published, and older snapshots after that.
 *
 * @param floor the lowest LSN that the view can show
 */
public record Attachments(Lsn floor, List<Member> members) {
  static final Attachments NONE = new Attachments(Lsn.ZERO, List.of());

  /**
   * A row of {@code tidemark_data.attached}.
   *
   * @param until zero while it is a member
   * @param versions the name that the table in {@code storage} has now
   */
  record Member(int id, Lsn since, Lsn until, String within, String storage, String versions) {}

  /** A member that is about to leave, with the condition that its rows meet. */
  private record Leaving(int member, String versions, String within) {}

  /** Where the versions of a member that is about to leave will be found. */
  @FunctionalInterface
  public interface Storage {
    String of(Table member) throws SQLException;
  }

  /** Records what a commit does to the parents. It comes before the storage is changed. */
  public static void note(Session session, CatalogDiff diff, Lsn commit, Storage storage)
      throws SQLException {
    Map<Integer, ParentTable> earlier = new HashMap<>();
    diff.before().parents().forEach(parent -> earlier.put(parent.id(), parent));
    for (ParentTable parent : diff.after().parents()) {
      if (diff.views().contains(parent.id())) {
        ParentTable before = earlier.get(parent.id());
        if (before == null || !noteMembers(session, diff, before, parent, commit, storage)) {
          session.call("SELECT tidemark_data.raise_floor(?, ?)", parent.id(), commit.bits());
        }
      }
    }
  }

  /** Returns false if more has happened to the parent than that members came and went. */
  private static boolean noteMembers(
      Session session,
      CatalogDiff diff,
      ParentTable before,
      ParentTable after,
      Lsn commit,
      Storage storage)
      throws SQLException {
    int id = after.id();
    if (!after.withOnly(before.members()).equals(before.withOnly(after.members()))
        || after.members().isEmpty()
        || diff.renewed().contains(id)
        || diff.before().isClosed(id)
        || diff.after().isClosed(id)
        || before.asTable().uses(diff.brokenTypes())
        || !diff.before().limits().on(id).equals(diff.after().limits().on(id))) {
      return false;
    }
    Set<Integer> old = Set.copyOf(before.members());
    Set<Integer> now = Set.copyOf(after.members());
    List<Table> lost =
        Sets.difference(old, now).stream()
            .flatMap(member -> diff.before().table(member).stream())
            .toList();
    // departed_rows() would lead past a policy, and computes no column.
    if (lost.stream()
        .anyMatch(
            table ->
                !diff.before().limits().on(table.id()).isEmpty()
                    || !table.virtualExpressions().isEmpty())) {
      return false;
    }
    List<Leaving> leaving = new ArrayList<>();
    for (Table table : lost) {
      leaving.add(
          new Leaving(table.id(), storage.of(table), ParentView.within(before, table.id())));
    }
    return session.queryBoolean(
        "SELECT tidemark_data.change_members(?, ?, ?, ?, ?::jsonb, ?)",
        id,
        commit.bits(),
        array(Sets.difference(now, old)),
        array(Sets.intersection(diff.tables(), now)),
        Json.write(leaving),
        before.columns().stream().map(Table.Column::name).toArray(String[]::new));
  }

  private static int[] array(Set<Integer> ids) {
    return ids.stream().mapToInt(Integer::intValue).toArray();
  }

  /** For a view that is about to be made. Empty if nothing has been noted since the last one. */
  static Optional<Attachments> of(Session session, int parent, Lsn commit) throws SQLException {
    List<Member> rows =
        session.list(
            "SELECT member, since, until, within, storage, (storage ->> 'versions')::oid::regclass FROM tidemark_data.attachments(?, ?)",
            row ->
                new Member(
                    row.getInt(1),
                    new Lsn(row.getLong(2)),
                    new Lsn(row.getLong(3)),
                    row.getString(4),
                    row.getString(5),
                    row.getString(6)),
            parent,
            commit.bits());
    return rows.stream()
        .filter(row -> row.id() == parent)
        .findFirst()
        .map(
            own ->
                new Attachments(
                    own.since(), rows.stream().filter(row -> row.id() != parent).toList()));
  }
}
