package tidemark.core.log;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Which committed transactions a snapshot on the source sees. No LSN can say that: a transaction
 * becomes visible some time after its commit is in the WAL, and not always in the WAL's order.
 *
 * <p>Ids have the 32 bits that the WAL gives them, and wrap around as they do in PostgreSQL.
 *
 * @param xmax this transaction and all later ones are not seen
 * @param running the earlier ones that are not seen
 */
public record XidSnapshot(int xmax, List<Integer> running) {
  /** Reads the text of a {@code pg_snapshot}, which is {@code xmin:xmax:running,running...}. */
  public static XidSnapshot parse(String text) {
    String[] fields = text.split(":", -1);
    return new XidSnapshot((int) Long.parseLong(fields[1]), ids(fields[2]));
  }

  /** Whether it has the changes of this top-level transaction, which is known to have committed. */
  public boolean sees(int xid) {
    return xid - xmax < 0 && !running.contains(xid);
  }

  /**
   * The change that tells a worker to replay the table's deferred changes that this snapshot does
   * not see.
   */
  public Change asReplay(int table, long token) {
    String ids = running.stream().map(String::valueOf).collect(Collectors.joining(","));
    Tuple row = Tuple.of(List.of(Optional.of(Integer.toString(xmax)), Optional.of(ids)));
    return new Change(Change.Kind.REPLAY, table, 0, token, row);
  }

  /** The reverse of {@link #asReplay}. */
  public static XidSnapshot of(Change replay) {
    return new XidSnapshot(Integer.parseInt(replay.row().text(0)), ids(replay.row().text(1)));
  }

  private static List<Integer> ids(String list) {
    return list.isEmpty()
        ? List.of()
        : Arrays.stream(list.split(",")).map(id -> (int) Long.parseLong(id)).toList();
  }
}
