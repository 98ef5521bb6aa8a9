package tidemark.node.role.queue;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.embedded.DiskProof;
import tidemark.node.io.queue.LedgerClient;
import tidemark.node.io.queue.LedgerRepairAssignment;

/**
 * Keeps a bookie's share of the ledgers complete, when the replication factor is above one.
 *
 * <p>A disk that was rolled back to a snapshot looks just like one that lost power, so every start
 * assumes a rollback. Each open ledger is put in BookKeeper's limbo state until the bookie has
 * caught up from the others. In limbo, the bookie serves the entries that it has, but never says
 * that an entry does not exist. A ledger from before the queues were replicated has no other bookie
 * to catch up from, and is taken as it is.
 *
 * <p>Catching up needs the ledger to stop growing. Its writer soon closes it, having seen the
 * bookie return. The ledger is fenced only if there seems to be no writer. If the others do not
 * answer, a {@link DiskProof} ends the limbo instead.
 */
final class LedgerRepair {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerRepair.class);
  private static final long PASS_MILLIS = 2000;
  private static final long FAST_PASS_MILLIS = 300;

  /**
   * In each pass, every bookie reads the metadata of every ledger. This limits their total rate.
   */
  private static final long RECORDS_PER_SECOND = 500;

  private static final long WRITER_TIMEOUT_NANOS = Duration.ofSeconds(10).toNanos();

  /** The other bookies are the stronger proof, so they get this long for a ledger. */
  private static final long PEERS_NANOS = Duration.ofSeconds(1).toNanos();

  private static final long PROOF_MILLIS = 100;

  private final LedgerClient ledgers;
  private final Supplier<Set<BookieId>> members;
  private final DiskProof disk;
  private final Bookie bookie;
  private final BookieId self;
  private final RateLimitedLog problemLog = new RateLimitedLog(LOG);
  private final Set<Long> inLimbo = ConcurrentHashMap.newKeySet();

  /** Since when the others have been asked about a ledger in limbo, with no outcome. */
  private volatile OptionalLong askingSinceNanos = OptionalLong.empty();

  /** Closed ledgers of which this bookie has every entry. */
  private final Set<Long> completeLedgers = new HashSet<>();

  private final long startNanos = System.nanoTime();
  private boolean writerIsGone;
  private long sleepMillis = PASS_MILLIS;
  private long fetched;
  private boolean announced;

  /** The members during the last pass that left nothing to do. */
  private volatile Set<BookieId> caughtUpWith = Set.of();

  /** Must run before the bookie serves requests. */
  LedgerRepair(
      LedgerClient ledgers,
      Bookie bookie,
      BookieId self,
      Supplier<Set<BookieId>> members,
      DiskProof disk)
      throws Exception {
    this.disk = disk;
    this.members = members;
    this.ledgers = ledgers;
    this.bookie = bookie;
    this.self = self;
    for (Versioned<LedgerMetadata> found : ledgers.all()) {
      LedgerMetadata ledger = found.getValue();
      if (LedgerRepairAssignment.lists(ledger, self) && ledger.getWriteQuorumSize() > 1) {
        new LedgerReplica(bookie, self, ledger).markSuspect();
        if (!ledger.isClosed()) {
          inLimbo.add(ledger.getLedgerId());
        }
      }
    }
  }

  /**
   * Whether this bookie has fetched all that it lacked. False while a bookie that has left the file
   * is still registered, since ledgers count on that one.
   */
  boolean hasCaughtUp() {
    return caughtUpWith.equals(members.get());
  }

  void run(Scope scope) throws Exception {
    scope.spawn("awaiting the disk's proof", this::endLimboByProof);
    while (true) {
      boolean complete = repairPass();
      if (complete && (fetched > 0 || !announced)) {
        LOG.info("queue: this node has caught up, fetching {} frames from the others", fetched);
        fetched = 0;
        announced = true;
        disk.caughtUp();
      }
      sleep(complete ? sleepMillis : Math.max(FAST_PASS_MILLIS, sleepMillis / 8));
    }
  }

  private void endLimboByProof() throws IOException, InterruptedException {
    for (; !inLimbo.isEmpty(); Thread.sleep(PROOF_MILLIS)) {
      long now = System.nanoTime();
      if (now - askingSinceNanos.orElse(now) > PEERS_NANOS && disk.isCurrent()) {
        LOG.info("queue: this node's disk is current, so it does not wait for the others");
        for (long id : List.copyOf(inLimbo)) {
          bookie.getLedgerStorage().clearLimboState(id);
          inLimbo.remove(id);
        }
      }
    }
  }

  /** Sleeps, but returns early if a bookie joins or leaves. */
  private void sleep(long millis) throws Exception {
    Set<BookieId> before = ledgers.register().writable();
    for (long left = millis;
        left > 0 && ledgers.register().writable().equals(before);
        left -= PASS_MILLIS) {
      Thread.sleep(Math.min(left, PASS_MILLIS));
    }
  }

  /**
   * One repair pass. Returns whether nothing is left to do. Ledgers in limbo come first, since
   * capture may be waiting for them.
   */
  private boolean repairPass() throws Exception {
    Set<BookieId> listed = members.get();
    Map<Long, Versioned<LedgerMetadata>> all = new HashMap<>();
    ledgers.all().forEach(ledger -> all.put(ledger.getValue().getLedgerId(), ledger));
    inLimbo.retainAll(all.keySet());
    completeLedgers.retainAll(all.keySet());
    writerIsGone |=
        System.nanoTime() - startNanos > WRITER_TIMEOUT_NANOS
            || inLimbo.stream()
                .anyMatch(
                    id -> all.get(id).getValue().getState() == LedgerMetadata.State.IN_RECOVERY);
    List<Long> due = new ArrayList<>(inLimbo);
    all.keySet().stream().filter(id -> !inLimbo.contains(id)).sorted().forEach(due::add);
    LedgerRepairAssignment repairAssignment = ledgers.ensembles();
    long records = (long) all.size() * repairAssignment.present().size();
    sleepMillis = Math.max(PASS_MILLIS, 1000 * records / RECORDS_PER_SECOND);
    boolean complete = true;
    for (long id : due) {
      try {
        complete &= repair(all.get(id), repairAssignment);
      } catch (InterruptedException e) {
        throw e;
      } catch (Exception e) {
        if (ledgers.describe(id).isPresent()) { // Otherwise it was trimmed meanwhile.
          problemLog.warn("queue: " + Retry.reason(e));
          complete = false;
        }
      }
    }
    if (complete && listed.containsAll(repairAssignment.present())) {
      caughtUpWith = listed;
    }
    return complete;
  }

  /** Returns false if there is work on the ledger that cannot be done yet. */
  private boolean repair(Versioned<LedgerMetadata> found, LedgerRepairAssignment repairAssignment)
      throws Exception {
    LedgerMetadata ledger = found.getValue();
    long id = ledger.getLedgerId();
    if (inLimbo.contains(id) && ledger.getState() == LedgerMetadata.State.OPEN) {
      LedgerMetadata stopped = LedgerMetadataBuilder.from(ledger).withInRecoveryState().build();
      return writerIsGone && repair(ledgers.replace(found, stopped), repairAssignment);
    }
    boolean isReplacement = repairAssignment.replacement(ledger).equals(Optional.of(self));
    boolean inherits = isReplacement && ledger.isClosed();
    boolean unchecked =
        ledger.isClosed()
            && LedgerRepairAssignment.lists(ledger, self)
            && !completeLedgers.contains(id);
    if (bookie.isReadOnly() && !inLimbo.contains(id)) {
      return !unchecked; // Its disk is full.
    }
    if (inLimbo.contains(id) || inherits || unchecked) {
      if (inLimbo.contains(id) && askingSinceNanos.isEmpty()) {
        askingSinceNanos = OptionalLong.of(System.nanoTime());
      }
      fetched += new LedgerReplica(bookie, self, ledger).complete(ledgers.bookies());
      if (inLimbo.remove(id)) {
        askingSinceNanos = OptionalLong.empty();
      }
      if (ledger.isClosed()) {
        completeLedgers.add(id);
      }
    }
    if (inherits) {
      ledgers.replace(found, repairAssignment.with(ledger, self));
    }
    return inherits || !isReplacement || LedgerClient.isScratch(ledger);
  }
}
