package tidemark.node.io.replica.ddl;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.apply.StagedChanges;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.core.schema.UserType;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * The whole state that a copy held when it began to be filled anew, by {@code resync --all} or a
 * rebuild. It is kept until the new state is published, so that a promotion has something to use if
 * the source is lost meanwhile. At a site that waits, that takes until no table is closed.
 *
 * <p>Tidemark's own tables are copied, as far as a promotion reads them. The storage and its types
 * are recorded by OID: the sync moves them out of its way, and no sweep drops them. All methods run
 * in the caller's transaction.
 */
public record FormerState(Session session) {
  private static final List<String> BOOKKEEPING =
      List.of(
          "tidemark.consistent",
          "tidemark.definitions",
          "tidemark_data.catalog",
          "tidemark_data.channel",
          "tidemark_data.fragment",
          "tidemark_data.inserted",
          "tidemark_data.last_whole",
          "tidemark_data.quarantine",
          "tidemark_data.redefinition",
          "tidemark_data.sequences",
          "tidemark_data.stage",
          "tidemark_data.tag_range");

  /**
   * Whether the copy holds a state that should take the place of any former one. Right after a sync
   * a shard does not: the other shards may not have finished theirs. They have, if the state is the
   * one that a later {@code resync --all} was asked to replace.
   */
  private static final String HOLDS_A_STATE =
      """
      SELECT setup IS NOT NULL AND CASE
        WHEN place ~ '^shard ' AND EXISTS (SELECT FROM tidemark_data.former)
          AND (previous IS NULL OR previous_queues <> queues) THEN lsn > collected
        ELSE greatest(lsn, durable_lsn, (SELECT min(resolved_lsn) FROM tidemark_data.channel)) >= collected END
      FROM tidemark_data.setup, tidemark_data.shard, tidemark.consistent, tidemark_data.full_resync
      """;

  private static final String PRESENT_RANGE =
      """
      SELECT CASE WHEN place ~ '^shard ' THEN collected ELSE greatest(collected, lsn) END,
        greatest(lsn, durable_lsn, (SELECT min(resolved_lsn) FROM tidemark_data.channel))
      FROM tidemark_data.setup, tidemark_data.shard, tidemark.consistent WHERE setup IS NOT NULL
      """;

  /**
   * A server that refuses readers may be on an old disk, far below what they have seen. For a
   * shard, its head tells that.
   */
  private static final String IS_WAITED_AT =
      """
      SELECT waits AND (place ~ '^shard ' OR EXISTS (SELECT FROM tidemark.serving WHERE tidemark.holds_here(since, made_in)))
      FROM tidemark_data.setup, tidemark.consistent
      """;

  /** The state can give any LSN from {@code lowest} to {@code resolved}. */
  public record Range(Lsn lowest, Lsn resolved) {}

  /**
   * Comes just before the copy is emptied. From here to the commit, nothing changes it.
   *
   * @param place what it is to become. The rows of another shard would be no state of this one.
   */
  public void save(String place) throws SQLException {
    session.execute(CatalogVersions.EXCLUSIVELY);
    session.execute("LOCK tidemark_data.channel, tidemark.consistent IN EXCLUSIVE MODE");
    if (session.queryBoolean("SELECT place <> ? FROM tidemark_data.setup", place)) {
      forget();
      session.execute("DELETE FROM tidemark_data.last_whole");
      return;
    } else if (!session.queryBoolean(HOLDS_A_STATE) || isOnlyWholeState()) {
      return;
    }
    session.execute(Sql.load(FormerState.class, "save-former-state.sql"));
    if (session.queryBoolean(IS_WAITED_AT) && isPresentStateWhole()) {
      session.execute("UPDATE tidemark_data.former SET whole = true");
    }
    for (String table : BOOKKEEPING) {
      // A regclass would be saved as its name, which the sync gives to other storage.
      String row = table.endsWith(".last_whole") ? "(relation, lsn, storage::oid)" : "t";
      // Of what is staged, a promotion needs only the changes that closed tables have missed.
      String which =
          table.endsWith(".stage") ? "stream <= " + StagedChanges.missedStream(0) : "true";
      session.call(
          "INSERT INTO tidemark_data.former_row SELECT ?, %s::text FROM %s t WHERE %s"
              .formatted(row, table, which),
          table);
    }
    for (UserType type : new CatalogVersions(session).latest().catalog().types()) {
      if (type.own()) {
        session.call(
            "INSERT INTO tidemark_data.former_object SELECT ?, object, ? FROM CAST(%s(?) AS oid) object WHERE object IS NOT NULL"
                .formatted(lookUp(type.keyword())),
            type.keyword(),
            type.name(),
            type.name());
      }
    }
    // For the tables that the sync will leave closed.
    new LastWholeRows(session)
        .keepAll(
            new Lsn(
                session.number(
                    "SELECT greatest(lsn, collected) FROM tidemark.consistent, tidemark_data.shard")));
  }

  /** The function that finds a {@code TYPE} or a {@code COLLATION} by its name. */
  public static String lookUp(String kind) {
    return kind.equals("TYPE") ? "to_regtype" : "to_regcollation";
  }

  /** Empty if none is kept. */
  public Optional<Range> range() throws SQLException {
    return session.first("SELECT lowest, resolved FROM tidemark_data.former", FormerState::rangeIn);
  }

  /** The latest commit of which any channel had applied a part. */
  public Lsn lastCommit() throws SQLException {
    return new Lsn(
        session.number(
            "SELECT max((body::tidemark_data.channel).applied_lsn) FROM tidemark_data.former_row"
                + " WHERE relation = 'tidemark_data.channel'"));
  }

  private static Range rangeIn(ResultSet row) throws SQLException {
    return new Range(new Lsn(row.getLong(1)), new Lsn(row.getLong(2)));
  }

  /** The OIDs of all that must not be swept: its objects, and the {@link LastWholeRows}. */
  public List<Long> keptObjects() throws SQLException {
    List<Long> kept = new ArrayList<>(new LastWholeRows(session).storage());
    kept.addAll(
        session.list(
            "SELECT object::int8 FROM tidemark_data.former_object", row -> row.getLong(1)));
    return kept;
  }

  /** Whether the copy keeps one, though its new state is published at this LSN. */
  boolean isReplacedAt(Lsn published) throws SQLException {
    return session.queryBoolean(
            "SELECT EXISTS (SELECT FROM tidemark_data.former, tidemark_data.shard s WHERE s.collected <= ?)",
            published.bits())
        && !isOnlyWholeState();
  }

  /**
   * Whether the site waits for closed tables, and this is the copy's only state without one. Until
   * a gate has published on the copy, the site is taken to wait as it did.
   */
  public boolean isOnlyWholeState() throws SQLException {
    return session.queryBoolean(
            "SELECT EXISTS (SELECT FROM tidemark_data.former, tidemark.consistent WHERE whole AND (waits OR gate_term = 0))")
        && !isPresentStateWhole();
  }

  /** Whether the copy's present rows can give an LSN at which no table is closed. */
  public boolean isPresentStateWhole() throws SQLException {
    Optional<Range> present = session.first(PRESENT_RANGE, FormerState::rangeIn);
    return present.isPresent()
        && new CatalogVersions(session)
            .lastWhole(new TimedLsn(present.get().resolved(), 0))
            .lsn()
            .covers(present.get().lowest());
  }

  /** Leaves its objects to the sweep. */
  public void forget() throws SQLException {
    session.execute(
        "DELETE FROM tidemark_data.former; DELETE FROM tidemark_data.former_row; DELETE FROM tidemark_data.former_object;"
            + " UPDATE tidemark_data.shard SET sweep_is_due = true");
  }

  /**
   * Puts its rows back into Tidemark's own tables. Not all of them are kept, so a copy that has got
   * them can be promoted, but not fed.
   */
  public void restoreBookkeeping() throws SQLException {
    for (String table : BOOKKEEPING) {
      session.call(
          """
          DELETE FROM %1$s;
          WITH saved AS MATERIALIZED (SELECT body::%1$s AS t FROM tidemark_data.former_row WHERE relation = ?)
          INSERT INTO %1$s SELECT (t).* FROM saved
          """
              .formatted(table),
          table);
    }
    session.execute(
        "UPDATE tidemark_data.shard SET (collected, examined) = (SELECT collected, examined FROM tidemark_data.former);"
            + " UPDATE tidemark_data.catalog SET shown = true");
  }
}
