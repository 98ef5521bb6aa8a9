package tidemark.node.io.source;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntSupplier;
import tidemark.core.log.Lsn;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;

/**
 * Decides when a backlog on the source is worth a {@link ParallelCatchUp}, and how to divide it.
 */
final class BacklogPlanner {
  /** A walsender needs about a second for this much. */
  private static final long MIN_BYTES = 64 << 20;

  /**
   * Stretches begin short, so that the first comes soon. They grow, since for each the source has
   * to read some WAL from before it.
   */
  private static final long FIRST_RANGE_BYTES = 32 << 20;

  private static final long MAX_RANGE_BYTES = 256 << 20;

  /** A stretch ends with the record that crosses its end, which has to be sendable too. */
  private static final long MARGIN_BYTES = 1 << 20;

  private static final int SLOTS_FOR_OTHERS = 2;
  private static final String QUERY = Sql.load(BacklogPlanner.class, "backlog.sql");

  record WalRange(Lsn from, Lsn to) {}

  /** A backlog in stretches. No commit above {@code limit} may be taken in. */
  record Division(List<WalRange> ranges, int decoders, Lsn limit) {
    Lsn end() {
      return ranges.get(ranges.size() - 1).to();
    }
  }

  private record State(Lsn restart, Lsn limit, int freeSlots) {}

  private final IntSupplier mostDecoders;
  private Lsn planned = Lsn.ZERO;
  private Lsn leftToWalsender = Lsn.ZERO;
  private long penaltyBytes = MAX_RANGE_BYTES;

  BacklogPlanner(IntSupplier mostDecoders) {
    this.mostDecoders = mostDecoders;
  }

  synchronized Optional<Division> plan(Session session, String slot, Lsn from) throws SQLException {
    Optional<Division> plan = plan(session, slot, from, MIN_BYTES);
    planned = plan.map(Division::end).orElse(Lsn.ZERO);
    return plan;
  }

  /** Whether a walsender that has come this far is so far behind that it should be given up. */
  synchronized boolean isFarBehind(Session session, String slot, Lsn read) throws SQLException {
    return read.covers(planned) && plan(session, slot, read, MAX_RANGE_BYTES).isPresent();
  }

  /**
   * Leaves the WAL just after this LSN to the walsender. Parallel decoders would discover a large
   * transaction there only after decoding all of it.
   */
  synchronized void leaveToWalsender(Lsn lsn) {
    leftToWalsender = leftToWalsender.max(new Lsn(lsn.bits() + MAX_RANGE_BYTES));
  }

  /**
   * Leaves that stretch to the walsender, together with an amount of following WAL that doubles
   * with each failure, so that failed tries never cost much.
   */
  synchronized void failedIn(WalRange range) {
    leftToWalsender = new Lsn(range.to().bits() + penaltyBytes);
    penaltyBytes = Math.min(2 * penaltyBytes, 64 * MAX_RANGE_BYTES);
  }

  private Optional<Division> plan(Session session, String slot, Lsn from, long leastBytes)
      throws SQLException {
    if (mostDecoders.getAsInt() == 0 || !from.covers(leftToWalsender)) {
      return Optional.empty();
    }
    Session.RowReader<State> reader =
        row -> new State(Lsn.parse(row.getString(1)), Lsn.parse(row.getString(2)), row.getInt(3));
    return session.first(QUERY, reader, slot).flatMap(state -> plan(state, from, leastBytes));
  }

  private Optional<Division> plan(State state, Lsn from, long leastBytes) {
    long end = state.limit().bits() - MARGIN_BYTES;
    long runUpBytes = from.bits() - state.restart().bits();
    int decoders = Math.min(mostDecoders.getAsInt(), state.freeSlots() - SLOTS_FOR_OTHERS);
    if (decoders < 1 || end - from.bits() < Math.max(leastBytes, runUpBytes / 2)) {
      return Optional.empty();
    }
    List<WalRange> ranges = new ArrayList<>();
    long bytes = FIRST_RANGE_BYTES;
    for (long at = from.bits(); at < end; bytes = Math.min(2 * bytes, MAX_RANGE_BYTES)) {
      ranges.add(new WalRange(new Lsn(at), new Lsn(Math.min(end, at + bytes))));
      at += bytes;
    }
    return Optional.of(new Division(ranges, Math.min(decoders, ranges.size()), state.limit()));
  }
}
