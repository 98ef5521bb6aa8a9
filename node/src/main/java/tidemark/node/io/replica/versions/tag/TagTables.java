package tidemark.node.io.replica.versions.tag;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import tidemark.core.apply.StoredTags;
import tidemark.core.apply.TagRange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Table;
import tidemark.node.base.postgres.Pipeline;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.io.replica.storage.SpentChunks;
import tidemark.node.io.replica.versions.storage.TableLayout;

/** The SQL behind {@link StoredTags}. */
public record TagTables(Session session) {
  private static final String RANGES = Sql.load(TagTables.class, "ranges.sql");

  private static final String UNDISTURBED_CATALOG =
      """
      SELECT (SELECT max(number) FROM tidemark_data.catalog)
      WHERE NOT EXISTS (
        SELECT FROM tidemark_data.arrival own WHERE channel = ?
          AND NOT EXISTS (SELECT FROM tidemark_data.arrival WHERE channel = -1 AND own.barrier = ANY (made)))
      """;

  private static final String COMMIT = Sql.load(TagTables.class, "commit-ranges.sql");

  private static final String TRANSFER =
      """
      WITH moved AS (
        UPDATE tidemark_data.tag_range SET stream = ? WHERE channel = ? AND stream = ? AND state IN ('OPEN', 'STOPPED')
        RETURNING first_tag, last_tag)
      UPDATE tidemark_data.slice SET newest_savepoint = ? FROM moved
      WHERE tag BETWEEN first_tag AND last_tag AND newest_savepoint <> ?
      """;

  public List<TagRange> ranges(int channel) throws SQLException {
    return session.list(RANGES, TagTables::range, channel);
  }

  private static TagRange range(ResultSet row) throws SQLException {
    TagRange.Slice newest =
        new TagRange.Slice(
            row.getLong(6),
            row.getLong(7),
            row.getInt(8),
            row.getLong(9),
            row.getLong(10),
            row.getLong(11),
            row.getLong(12));
    return new TagRange(
        row.getLong(1),
        row.getLong(2),
        row.getLong(3),
        TagRange.State.valueOf(row.getString(4)),
        Set.of((Integer[]) row.getArray(5).getArray()),
        Optional.of(newest).filter(slice -> slice.tag() != 0));
  }

  /** Empty if a later worker has revoked the slice. */
  public Optional<byte[]> keys(long tag) throws SQLException {
    return session.first(
        "SELECT keys FROM tidemark_data.slice WHERE tag = ?", row -> row.getBytes(1), tag);
  }

  /** The number of the copy's catalog, unless the channel has arrived at a barrier that stands. */
  public Optional<Long> undisturbedCatalog(int channel) throws SQLException {
    return session.first(UNDISTURBED_CATALOG, row -> row.getLong(1), channel);
  }

  public boolean hidesTags(Table table) throws SQLException {
    return session.queryBoolean(
        Sql.load(TagTables.class, "hides-tags.sql"), new TableLayout(table).versions());
  }

  /** For a slice that could not be written. Its stream's other changes then wait for the commit. */
  public void stop(Lsn tag) throws SQLException {
    session.call(
        "UPDATE tidemark_data.tag_range SET state = 'STOPPED' WHERE ? BETWEEN first_tag AND last_tag AND state = 'OPEN'",
        TagRange.asEnd(tag).bits());
  }

  /** Queues the step's statements. */
  public static void make(StoredTags.Step step, Pipeline pipeline) throws SQLException {
    if (step instanceof StoredTags.Begin begin) {
      pipeline.add(
          "INSERT INTO tidemark_data.tag_range SELECT tag, tag + 1048575, ?, ? FROM nextval('tidemark_data.first_tag') tag",
          begin.channel(),
          begin.stream());
    } else if (step instanceof StoredTags.AddSlice add) {
      addSlice(add, pipeline);
    } else if (step instanceof StoredTags.Cut cut) {
      TagRange range = cut.range();
      pipeline.add(
          "SELECT tidemark_data.cut_range(?, min(tag)) FROM tidemark_data.slice WHERE tag BETWEEN ? AND ? AND newest_savepoint >= ?",
          range.first(),
          range.first(),
          range.last(),
          cut.savepoint());
    } else if (step instanceof StoredTags.Shorten shorten) {
      pipeline.add("SELECT tidemark_data.cut_range(?, ?)", shorten.range().first(), shorten.tag());
    } else if (step instanceof StoredTags.Transfer transfer) {
      pipeline.add(
          TRANSFER,
          transfer.to(),
          transfer.channel(),
          transfer.from(),
          transfer.newestSavepoint(),
          transfer.newestSavepoint());
    } else if (step instanceof StoredTags.Commit commit) {
      pipeline.addChecked(
          COMMIT,
          found -> requireAllLive(commit, found),
          commit.channel(),
          commit.stream(),
          commit.commit().bits(),
          commit.commit().bits(),
          commit.ranges().stream().mapToLong(TagRange::first).toArray(),
          commit.ranges().stream().mapToLong(TagRange::nextTag).toArray());
      pipeline.add(
          SpentChunks.discard("channel = ? AND stream = ? AND number <= ?"),
          commit.channel(),
          commit.stream(),
          commit.chunk());
    } else if (step instanceof StoredTags.RemoveSlice remove) {
      pipeline.add("DELETE FROM tidemark_data.slice WHERE tag = ?", remove.tag());
    } else if (step instanceof StoredTags.End end) {
      pipeline.add(
          "UPDATE tidemark_data.tag_range SET state = 'REVOKED', tables = DEFAULT WHERE first_tag = ?",
          end.range().first());
    }
  }

  /** No table is to blame. The next attempt reads the ranges again, and applies the chunks. */
  private static void requireAllLive(StoredTags.Commit commit, long found) throws SQLException {
    if (found != commit.ranges().size()) {
      throw new SQLException(
          "the commit at %s finds %d of the %d ranges of rows that channel %d has written early"
              .formatted(commit.commit(), found, commit.ranges().size(), commit.channel()),
          "40001");
    }
  }

  private static void addSlice(StoredTags.AddSlice add, Pipeline pipeline) throws SQLException {
    TagRange.Slice slice = add.slice();
    pipeline.add(
        "INSERT INTO tidemark_data.slice VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
        slice.tag(),
        slice.chunk(),
        slice.newestSavepoint(),
        slice.changes(),
        slice.digest(),
        slice.opening(),
        slice.contents(),
        add.keys());
    int[] more =
        add.tables().stream()
            .filter(id -> !add.range().tables().contains(id))
            .mapToInt(Integer::intValue)
            .toArray();
    if (more.length > 0) {
      pipeline.add(
          "UPDATE tidemark_data.tag_range SET tables = tables || ? WHERE first_tag = ?",
          more,
          add.range().first());
    }
  }
}
