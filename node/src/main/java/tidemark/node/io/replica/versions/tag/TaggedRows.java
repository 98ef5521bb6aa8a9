package tidemark.node.io.replica.versions.tag;

import java.sql.SQLException;
import java.util.Set;
import tidemark.core.apply.TagRange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.versions.storage.TableLayout;

/** SQL for those who read, alter or copy storage whose row versions may have tags. */
public final class TaggedRows {
  /**
   * For a copy that is emptied. Its former storage may remain as a table's last whole rows, so the
   * ranges stay, and belong to no channel.
   */
  public static final String RETIRE_ALL =
      """
      DELETE FROM tidemark_data.slice;
      UPDATE tidemark_data.tag_range SET channel = -1, retired = retired || tables, tables = '{}',
        state = CASE state WHEN 'COMMITTED' THEN state ELSE 'REVOKED' END,
        needed_until = greatest(needed_until, 1 + tidemark.lsn(), 1 + (SELECT collected FROM tidemark_data.shard))
      WHERE channel >= 0
      """;

  /** For an emptied copy that is to get a peer's rows, among which its own tags mean others. */
  public static final String FORGET_ALL =
      """
      WITH gone AS (DELETE FROM tidemark_data.tag_range RETURNING retired)
      DELETE FROM tidemark_data.last_whole WHERE relation IN (SELECT unnest(retired) FROM gone)
      """;

  private TaggedRows() {}

  public static String installScript() {
    return Sql.load(TaggedRows.class, "tags.sql");
  }

  /** The condition that a version was written above the LSN, or by no commit. */
  public static String beginsAbove(Lsn lsn) {
    return beginsAbove(lsn, hiddenAt(lsn));
  }

  private static String beginsAbove(Lsn lsn, String hidden) {
    return "(_tm_from > %d OR _tm_from <= -%d AND _tm_from <@ %s)"
        .formatted(lsn.bits(), TagRange.LOWEST_TAG, hidden);
  }

  /** The condition that no commit at or below the LSN has replaced a version. */
  public static String endsAbove(Lsn lsn) {
    return endsAbove(lsn, hiddenAt(lsn));
  }

  private static String endsAbove(Lsn lsn, String hidden) {
    return "(_tm_to > %d AND (_tm_to = %d OR _tm_to < %d OR _tm_to <@ %s))"
        .formatted(lsn.bits(), Lsn.MAX.bits(), TagRange.LOWEST_TAG, hidden);
  }

  /** The condition that picks the versions that were current at the LSN. */
  public static String currentAt(Lsn lsn) {
    return currentAt(lsn, hiddenAt(lsn));
  }

  /** The same, given an expression for the tags that do not count there. */
  public static String currentAt(Lsn lsn, String hidden) {
    return "NOT " + beginsAbove(lsn, hidden) + " AND " + endsAbove(lsn, hidden);
  }

  private static String hiddenAt(Lsn lsn) {
    return "(SELECT tidemark_data.hidden_tags(%d))".formatted(lsn.bits());
  }

  /**
   * For a shard's view: a select list of the two bounds, with each tag's commit LSN in its place.
   * While the table has no range, the planner is left with the bare columns.
   */
  public static String boundsAsLsns(Table table) {
    String beginsWithTag = atMost("_tm_from", -TagRange.LOWEST_TAG);
    String endsWithTag =
        atMost("_tm_to", Lsn.MAX.bits() - 1)
            + " AND NOT "
            + atMost("_tm_to", TagRange.LOWEST_TAG - 1);
    return asLsn(table, "_tm_from", beginsWithTag) + ", " + asLsn(table, "_tm_to", endsWithTag);
  }

  private static String asLsn(Table table, String column, String isTag) {
    return """
        CASE WHEN tidemark_data.has_tags_planning('%1$d') AND %3$s
          THEN coalesce((tidemark_data.tag_lsns_planning('%1$d'))[tidemark_data.bucket_of(%2$s, tidemark_data.tag_bounds_planning('%1$d'))], 0)
          ELSE %2$s END AS %2$s
        """
        .formatted(table.id(), column, isTag);
  }

  private static String atMost(String column, long bound) {
    return "tidemark_data.at_most(%s, %d)".formatted(column, bound);
  }

  /** Comes before a change in place after which the saved keys may not find the table's rows. */
  public static String revokeAll(Table table) {
    TableLayout layout = new TableLayout(table);
    return "SELECT tidemark_data.revoke_table('%d', '%s', '%s')"
        .formatted(table.id(), layout.current(), layout.undo());
  }

  /** Comes with the schema change that sets the table's storage aside. */
  public static String retire(Table table, Lsn commit) {
    return "SELECT tidemark_data.retire_tags('%d', %d)".formatted(table.id(), commit.bits());
  }

  /** The tables that may have rows with a tag that is not committed at the LSN. */
  public static Set<Integer> tablesAbove(Session session, Lsn lsn) throws SQLException {
    return Set.copyOf(
        session.list(
            "SELECT unnest(tables || retired) FROM tidemark_data.tag_range WHERE commit_lsn > ?",
            row -> row.getInt(1),
            lsn.bits()));
  }

  /** The statement after which a copy gives out no tag that this peer has used. */
  public static String skipTagsOf(Session peer) throws SQLException {
    return "SELECT setval('tidemark_data.first_tag', greatest(last_value, %d)) FROM tidemark_data.first_tag"
        .formatted(peer.number("SELECT last_value FROM tidemark_data.first_tag"));
  }
}
