package tidemark.node.role.capture;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.ProblemException;
import tidemark.core.capture.Admissions;
import tidemark.core.capture.Receipt;
import tidemark.core.capture.Receipts;
import tidemark.core.capture.RecentCommits;
import tidemark.core.log.Lsn;
import tidemark.core.log.TimedLsn;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.DatabaseUri;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.bootstrap.setup.ReceiptCheck;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.io.cluster.LiveConfig;
import tidemark.node.io.replica.Installation;

/**
 * Asks each copy, beside the commits' way, whether what it has published is of the history that
 * capture reads. The slot is confirmed only as far as all have answered that it is. A copy that
 * does not gets a stored {@link Receipt}, and then holds nothing back.
 */
final class ReceiptKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(ReceiptKeeper.class);
  private static final long POLL_MILLIS = 100;
  private static final long RECONNECT_MILLIS = 150;
  private static final Map<String, String> TIMEOUTS =
      Map.of("connectTimeout", "3", "socketTimeout", "3");

  /** Enough for the commits of one such timeout. */
  private static final int RECENT_COMMITS = 1 << 17;

  /** Makes a change durable wherever the admissions are kept, and returns them. */
  interface Store {
    Admissions change(UnaryOperator<Receipts> change) throws Exception;
  }

  /**
   * What is known once the source has been accepted.
   *
   * @param released the slot's confirmed flush LSN then
   * @param readAtMost no copy had taken anything above this LSN
   */
  private record Accepted(Admissions admissions, Lsn released, Lsn readAtMost) {}

  private enum Answer {
    OURS,
    /** It holds nothing, but the real copy may yet return to this address. */
    EMPTY,
    NONE
  }

  private final LiveConfig config;
  private final Setup setup;
  private final Supplier<TimedLsn> gate;
  private final Store store;
  private final TimedLsn recorded;
  private final RecentCommits recent;

  /**
   * By the copy's location: how far it is known to share the history. {@code MAX} while it has a
   * receipt.
   */
  private final Map<String, TimedLsn> shared = new ConcurrentHashMap<>();

  private volatile Optional<Accepted> accepted = Optional.empty();

  /** {@code recorded} is what {@link #shared} was when an earlier attempt last recorded it. */
  ReceiptKeeper(
      LiveConfig config, Setup setup, TimedLsn recorded, Supplier<TimedLsn> gate, Store store) {
    this.config = config;
    this.recorded = recorded;
    this.gate = gate;
    this.store = store;
    this.setup = setup;
    List<Copy> copies = copies(config.get());
    recent = new RecentCommits(copies.isEmpty() ? 1 : RECENT_COMMITS);
    recent.add(recorded);
    copies.forEach(copy -> shared.put(copy.uri().location(), TimedLsn.ZERO));
  }

  /** A generator cannot be restored. */
  private static List<Copy> copies(Config config) {
    return config.source() instanceof DatabaseUri ? config.copies() : List.of();
  }

  private ReceiptCheck check() {
    return new ReceiptCheck(config.get(), setup);
  }

  void start(Scope attempt) {
    config.keepRunning(
        attempt, ReceiptKeeper::copies, (scope, now) -> watchAll(scope, copies(now)));
  }

  /** A copy that has been added holds the slot from where the others do. */
  private void watchAll(Scope parent, List<Copy> copies) {
    TimedLsn reached = shared();
    List<String> locations = copies.stream().map(copy -> copy.uri().location()).toList();
    locations.forEach(location -> shared.putIfAbsent(location, reached));
    shared.keySet().retainAll(locations);
    for (Copy copy : copies) {
      parent.spawnWithRetry(
          new Retry("keeping the receipt of " + copy.name()), scope -> watch(scope, copy));
    }
  }

  void saw(TimedLsn commit) {
    recent.add(commit);
  }

  void accepted(Admissions admissions, Lsn released, Lsn readAtMost) {
    accepted = Optional.of(new Accepted(admissions, released, readAtMost));
  }

  /** How far every copy without a stored receipt is known to share the source's history. */
  TimedLsn shared() {
    // The gate is read first: a copy that loses its receipt meanwhile has been checked beyond it.
    TimedLsn lowest = gate.get();
    return shared.values().stream().reduce(lowest, TimedLsn::min);
  }

  private void watch(Scope parent, Copy copy) throws Exception {
    while (true) {
      try (Scope scope = parent.own(new Scope())) {
        Optional<Session> session = connect(scope, copy);
        while (review(copy, session)) {
          Thread.sleep(POLL_MILLIS);
        }
      }
      Thread.sleep(RECONNECT_MILLIS);
    }
  }

  private static Optional<Session> connect(Scope scope, Copy copy) {
    try {
      Session session = Database.replica(copy.uri()).open(scope, "receipt", TIMEOUTS);
      session.execute("SET enable_sort = off; SET jit = off; SET statement_timeout = '3s'");
      return Optional.of(session);
    } catch (SQLException | ProblemException e) {
      return Optional.empty(); // The gate reports a copy that is away.
    }
  }

  /** Returns whether the session is still of use. */
  private boolean review(Copy copy, Optional<Session> session) throws Exception {
    Optional<Accepted> known = accepted;
    Optional<Receipts.Stored> stored =
        known.flatMap(it -> check().storedFor(copy, it.admissions().receipts()));
    TimedLsn before = gate.get();
    TimedLsn held = shared.get(copy.uri().location());
    if (stored.isEmpty() && held.equals(before) && session.isPresent()) {
      return true;
    }
    TimedLsn since = stored.map(Receipts.Stored::shared).orElseGet(() -> sharedWith(held, known));
    Answer answer = Answer.NONE;
    boolean isUsable = session.isPresent();
    try {
      if (isUsable) {
        answer = ask(copy, session.get(), since, stored, known, before);
      }
    } catch (SQLException e) {
      isUsable = false;
    }
    if (answer == Answer.OURS || (answer == Answer.EMPTY && stored.isEmpty())) {
      shared.put(copy.uri().location(), before);
      if (stored.isPresent()) {
        change(receipts -> receipts.without(stored.get()));
      }
    } else if (stored.isPresent()) {
      shared.put(copy.uri().location(), TimedLsn.MAX);
    } else if (known.isPresent()) {
      issue(copy, since, known.get().readAtMost());
    }
    return isUsable;
  }

  private TimedLsn sharedWith(TimedLsn checked, Optional<Accepted> known) {
    return checked
        .max(recorded)
        .max(new TimedLsn(known.map(Accepted::released).orElse(Lsn.ZERO), 0));
  }

  private Answer ask(
      Copy copy,
      Session session,
      TimedLsn since,
      Optional<Receipts.Stored> stored,
      Optional<Accepted> known,
      TimedLsn before)
      throws SQLException {
    Optional<TimedLsn> published = check().published(session);
    if (published.isEmpty()) {
      boolean isBeingFilled =
          stored.isPresent()
              && session.hasRelation("tidemark_data.setup")
              && session.queryBoolean(
                  "SELECT true FROM tidemark_data.setup WHERE id = ? AND setup IS NULL",
                  setup.id());
      return isBeingFilled ? Answer.OURS : Answer.EMPTY;
    }
    Receipt byTime = new Receipt(since, recent.around(published.get().lsn()));
    // Until the source has been accepted, only the queues' end is known of the last commits.
    if (byTime.vouchesFor(published.get())
        || new Receipt(since, List.of(before)).vouchesFor(published.get())) {
      return Answer.OURS;
    }
    Receipt.Holdings holdings = check().holdings(copy, session, published.get());
    boolean isOurs =
        new Receipt(since, recent.around(holdings.applied().lsn())).vouchesFor(holdings)
            || stored.filter(it -> it.receipt().vouchesFor(holdings)).isPresent()
            || (known.isPresent()
                && ReceiptCheck.isGivenUp(known.get().admissions(), new Installation(session)));
    return isOurs ? Answer.OURS : Answer.NONE;
  }

  /** Waits for the commits that the copy may have had from earlier queues to be read again. */
  private void issue(Copy copy, TimedLsn since, Lsn readAtMost) throws Exception {
    Lsn queued = gate.get().lsn();
    List<TimedLsn> commits = recent.between(since.lsn(), queued, Receipts.MOST_COMMITS);
    if (queued.covers(readAtMost) || commits.size() == Receipts.MOST_COMMITS) {
      change(
          receipts ->
              receipts.with(copy.name(), copy.uri().location(), new Receipt(since, commits)));
      shared.put(copy.uri().location(), TimedLsn.MAX);
      LOG.info("copy {} has a receipt for {} and {} commits", copy.name(), since, commits.size());
    }
  }

  private synchronized void change(UnaryOperator<Receipts> change) throws Exception {
    Admissions now = store.change(change);
    accepted = accepted.map(it -> new Accepted(now, it.released(), it.readAtMost()));
  }
}
