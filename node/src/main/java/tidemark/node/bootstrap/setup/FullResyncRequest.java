package tidemark.node.bootstrap.setup;

import java.sql.SQLException;
import java.util.Optional;
import tidemark.core.log.Lsn;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;

/**
 * The record of {@code tidemark resync --all} on a copy. It is kept there rather than in ZooKeeper,
 * so that it can be made while the nodes are stopped, and survives the loss of their data
 * directories.
 *
 * @param byOperator only then may it overwrite commits that the source has lost
 * @param floor the new snapshot must not be below this LSN, which readers may have seen
 * @param previous the {@link Setup} that is being replaced, once that is known
 */
public record FullResyncRequest(boolean byOperator, Lsn floor, Optional<Setup> previous) {
  private static final String TABLE = "tidemark_data.full_resync";

  /** Empty unless one has been made and is not yet fulfilled. */
  public static Optional<FullResyncRequest> on(Session copy) throws SQLException {
    return !copy.hasRelation(TABLE)
        ? Optional.empty()
        : copy.first(
            "SELECT floor, previous, by_operator FROM " + TABLE + " WHERE requested",
            row ->
                new FullResyncRequest(
                    row.getBoolean(3),
                    new Lsn(row.getLong(1)),
                    Optional.ofNullable(row.getString(2))
                        .map(json -> Json.read(json, Setup.class))));
  }

  /** Records the command's request. This is idempotent. */
  public static void makeByOperator(Session copy, Lsn floor) throws SQLException {
    copy.call(
        "UPDATE " + TABLE + " SET requested = true, by_operator = true, floor = greatest(floor, ?)",
        floor.bits());
  }

  /** Records a request of Tidemark's own. This is idempotent. */
  static void make(Session copy) throws SQLException {
    copy.execute("UPDATE " + TABLE + " SET requested = true");
  }

  /** Adds what this one knows to the copy's request, if that has one. */
  void save(Session copy) throws SQLException {
    if (!copy.hasRelation(TABLE)) {
      return;
    }
    copy.call(
        "UPDATE "
            + TABLE
            + " SET floor = greatest(floor, ?), by_operator = by_operator OR ? WHERE requested",
        floor.bits(),
        byOperator);
    if (previous.isPresent()) {
      copy.call(
          "UPDATE " + TABLE + " SET previous = ?, previous_queues = ? WHERE requested",
          Json.write(previous.get()),
          previous.get().queues());
    }
  }

  static void fulfil(Session copy) throws SQLException {
    copy.execute(
        "UPDATE " + TABLE + " SET requested = false, by_operator = false, previous = NULL");
  }
}
