package tidemark.core.handover;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import org.junit.jupiter.api.Test;
import tidemark.core.log.Lsn;
import tidemark.core.source.SourceEvent;
import tidemark.core.source.WalEvent;

/**
 * Two decoders read the same random WAL at their own pace, and the physical one gives up at random.
 * Whatever the policy decides, capture must get each committed transaction once, whole and in
 * order.
 */
class HandoverSimulationTest {
  private static final int RECORD_BYTES = 100;

  private enum Kind {
    ROW,
    COMMIT,
    ABORT
  }

  private record WalRecord(Kind kind, int xid, long end) {}

  /** The rows are named by the LSNs of their records. */
  private record Committed(int xid, long lsn, List<Integer> rows) {}

  @Test
  void everyTransactionArrivesOnceUnderRandomHandovers() {
    long fallbacks = 0;
    for (int seed = 0; seed < 500; seed++) {
      Simulation simulation = new Simulation(new Random(seed));
      simulation.run();
      assertThat(simulation.received).as("seed %d", seed).isEqualTo(simulation.expected);
      assertThat(simulation.open).as("left open with seed %d", seed).isEmpty();
      fallbacks += simulation.policy.status().fallbacks();
    }
    assertThat(fallbacks).isGreaterThan(500);
  }

  /** Skips the commits up to its start, and streams a transaction once it has a few rows. */
  private static final class Decoder {
    private final List<WalRecord> wal;
    private final Lsn deliverAfter;
    private final int streamedFrom;
    private final Map<Integer, List<Integer>> buffered = new HashMap<>();
    private final List<Integer> streamed = new ArrayList<>();
    private final Queue<WalEvent> output = new ArrayDeque<>();
    private int next;

    /** It cannot decode the commit that ends here. */
    private long undecodable = -1;

    private boolean stopped;

    Decoder(List<WalRecord> wal, Lsn deliverAfter, int streamedFrom) {
      this.wal = wal;
      this.deliverAfter = deliverAfter;
      this.streamedFrom = streamedFrom;
    }

    Lsn decoded() {
      return new Lsn((long) next * RECORD_BYTES);
    }

    void readRecord() {
      if (next == wal.size() || stopped) {
        return;
      }
      WalRecord record = wal.get(next++);
      if (record.end() == undecodable && undecodable > deliverAfter.bits()) {
        stopped = true;
        return;
      }
      int xid = record.xid();
      List<Integer> rows = buffered.computeIfAbsent(xid, unused -> new ArrayList<>());
      if (record.kind() == Kind.ROW) {
        rows.add((int) record.end());
        if (rows.size() >= streamedFrom) {
          stream(xid, rows);
        }
      } else if (record.kind() == Kind.COMMIT && record.end() > deliverAfter.bits()) {
        commit(record, rows);
      } else if (streamed.contains(xid)) {
        output.add(Events.abort(xid));
      }
      if (next % 3 == 0 || next == wal.size()) {
        output.add(new WalEvent.Keepalive(decoded().max(deliverAfter)));
      }
    }

    private void commit(WalRecord record, List<Integer> rows) {
      stream(record.xid(), rows);
      output.add(Events.commit(record.xid(), record.end()));
    }

    private void stream(int xid, List<Integer> rows) {
      streamed.add(xid);
      rows.forEach(row -> output.add(Events.insert(xid, row, 'x')));
      rows.clear();
    }
  }

  private static final class Simulation {
    private final Random random;
    private final List<WalRecord> wal = new ArrayList<>();
    private final List<Committed> expected = new ArrayList<>();
    private final List<Committed> received = new ArrayList<>();
    private final Map<Integer, List<Integer>> open = new HashMap<>();
    private final HandoverPolicy policy = new HandoverPolicy();
    private final StreamSplice splice = new StreamSplice(Lsn.ZERO);

    private Decoder walsender;
    private Decoder physical;
    private boolean physicalAtWork;
    private long retryNanos;
    private long now;
    private final boolean mayFailAudit;
    private final int queueCapacity;

    Simulation(Random random) {
      this.random = random;
      queueCapacity = random.nextBoolean() ? 5 : 200;
      mayFailAudit = random.nextInt(4) == 0;
      Map<Integer, List<Integer>> writing = new HashMap<>();
      int[] xids = {1, 2, 3, 4};
      for (int step = 0, nextXid = 5; step < 300 + xids.length; step++) {
        int session = step < 300 ? random.nextInt(xids.length) : step - 300;
        int xid = xids[session];
        long end = (wal.size() + 1L) * RECORD_BYTES;
        List<Integer> rows = writing.computeIfAbsent(xid, unused -> new ArrayList<>());
        int dice = step < 300 ? random.nextInt(20) : 0;
        Kind kind = dice < 4 ? Kind.COMMIT : dice == 4 ? Kind.ABORT : Kind.ROW;
        wal.add(new WalRecord(kind, xid, end));
        if (kind == Kind.ROW) {
          rows.add((int) end);
        } else {
          xids[session] = nextXid++;
          if (kind == Kind.COMMIT) {
            expected.add(new Committed(xid, end, rows));
          }
        }
      }
    }

    void run() {
      startWalsender();
      // On a slow source, a new walsender needs longer to start than the longest back-off.
      int longestStepMillis = random.nextBoolean() ? 100 : 10_000;
      int steps = 0;
      Lsn end = new Lsn(wal.get(wal.size() - 1).end());
      // A decoder that takes over at the very end may still have repeats to take back.
      while (!splice.delivered().covers(end) || !splice.isBetweenTransactions()) {
        assertThat(++steps).as("steps without reaching the end").isLessThan(50_000);
        now += Duration.ofMillis(random.nextInt(longestStepMillis)).toNanos();
        if (physical == null && now >= retryNanos) {
          long ahead = RECORD_BYTES * (random.nextInt(30) - 10L);
          Lsn start = new Lsn(Math.max(0, splice.delivered().bits() + ahead));
          physical = new Decoder(wal, start, 2 + random.nextInt(6));
          physical.undecodable = expected.get(expected.size() / 2).lsn();
        }
        for (int i = random.nextInt(12); physical != null && i > 0 && !isBlocked(); i--) {
          physical.readRecord();
        }
        decide();
        deliverOneMessage();
      }
    }

    /** A decoder that is at work gives up only when its output has been taken. */
    private boolean isExhausted() {
      return physical.stopped && (!physicalAtWork || physical.output.isEmpty());
    }

    private boolean isBlocked() {
      return physical.output.size() > queueCapacity;
    }

    private void decide() {
      if (physical == null) {
        return;
      } else if (random.nextInt(60) == 0 || isExhausted()) {
        if (mayFailAudit && random.nextInt(10) == 0) {
          policy.turnOff("a difference");
        }
        policy.gaveUp("a doubt", physical.decoded(), splice.delivered(), now);
        if (physicalAtWork) {
          splice.cut().forEach(this::receive);
          startWalsender();
        } else {
          awaitRetry();
        }
      } else if (!physicalAtWork
          && policy.shouldTakeOver(
              splice.delivered(),
              new HandoverPolicy.Candidate(
                  physical.deliverAfter, physical.decoded(), isBlocked()))) {
        policy.tookOver(splice.delivered(), now);
        splice.cut().forEach(this::receive);
        physicalAtWork = true;
      }
      assertThat(policy.state() == HandoverPolicy.State.PHYSICAL).isEqualTo(physicalAtWork);
    }

    private void startWalsender() {
      walsender = new Decoder(wal, splice.delivered(), 2 + random.nextInt(6));
      physicalAtWork = false;
      awaitRetry();
    }

    private void awaitRetry() {
      physical = null;
      retryNanos =
          policy
              .walsenderStarted(now)
              .map(next -> now + next.pause().toNanos())
              .orElse(Long.MAX_VALUE);
    }

    private void deliverOneMessage() {
      Decoder decoder = physicalAtWork ? physical : walsender;
      if (decoder.output.isEmpty()) {
        decoder.readRecord();
        return;
      }
      receive(splice.pass(SourceEvent.of(decoder.output.remove())));
    }

    private void receive(SourceEvent next) {
      WalEvent event = next.event();
      if (event instanceof WalEvent.Insert row) {
        open.computeIfAbsent(row.context().xid(), unused -> new ArrayList<>()).add(row.table());
      } else if (event instanceof WalEvent.Abort abort) {
        open.remove(abort.context().xid());
      } else if (event instanceof WalEvent.Commit commit) {
        List<Integer> rows = open.containsKey(commit.xid()) ? open.remove(commit.xid()) : List.of();
        received.add(new Committed(commit.xid(), commit.commit().lsn().bits(), rows));
      }
    }
  }
}
