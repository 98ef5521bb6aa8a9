package tidemark.core.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static tidemark.core.Fixtures.at;
import static tidemark.core.Fixtures.row;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tidemark.core.Fixtures;
import tidemark.core.log.CommitDigest;
import tidemark.core.log.Lsn;
import tidemark.core.log.QueueOffset;
import tidemark.core.log.Tuple;
import tidemark.core.routing.CapturePartition;
import tidemark.core.routing.Router;
import tidemark.core.source.WalEvent;

class RowRunTest {
  private static final int CHANNELS = 4;
  private static final int TRANSACTIONS = 60;
  private static final QueueOffset EMPTY = QueueOffset.start(at(0));

  /** A misfit closes a table on the way, and the runs' router is out of date from then on. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void rowsInRunsGiveTheSameFramesAndDigests(int seed) {
    List<WalEvent> events = history(new Random(seed));

    assertThat(frames(events, true)).isNotEmpty().isEqualTo(frames(events, false));
  }

  private static List<WalEvent> history(Random random) {
    List<WalEvent> events = new ArrayList<>();
    for (int xid = 1; xid <= TRANSACTIONS; xid++) {
      for (int savepoint = 0; savepoint <= xid % 3; savepoint++) {
        WalEvent.Context context = new WalEvent.Context(xid, savepoint);
        for (int left = random.nextInt(xid % 7 == 0 ? 700 : 6); left >= 0; left--) {
          events.add(change(random, context, new Lsn(events.size())));
          if (xid == 2 * TRANSACTIONS / 3 && savepoint == 0) {
            Optional<Tuple> before = Optional.of(row("1", "a", "b"));
            events.add(new WalEvent.Update(context, 8, Lsn.ZERO, before, row("text", "a", "b")));
          }
        }
        if (savepoint > 0 && random.nextBoolean()) {
          events.add(new WalEvent.Abort(context));
        }
      }
      events.add(new WalEvent.Commit(xid, at(100L * xid)));
    }
    return events;
  }

  private static WalEvent change(Random random, WalEvent.Context context, Lsn at) {
    int table = 7 + random.nextInt(2);
    String value = "x".repeat(random.nextInt(500) == 0 ? 70_000 : random.nextInt(40));
    Tuple row = row("" + random.nextInt(50), "a", value);
    Optional<Tuple> before = Optional.of(row("" + random.nextInt(50), "a", "b"));
    return switch (random.nextInt(4)) {
      case 0 -> new WalEvent.Insert(context, table, row);
      case 1 -> new WalEvent.Delete(context, table, row);
      case 2 -> new WalEvent.Update(context, table, at, before, row);
      default -> new WalEvent.Update(context, table, at, Optional.empty(), row);
    };
  }

  private static List<String> frames(List<WalEvent> events, boolean inRuns) {
    List<String> frames = new ArrayList<>();
    Capture capture = capture(frames);
    capture.unnoted().noted(new Lsn(100 * TRANSACTIONS / 3));
    Router router = capture.router();
    Consumer<WalEvent> pass =
        ((Consumer<WalEvent>) capture.unnoted()::observe).andThen(capture::accept);
    RowRun run = new RowRun();
    List<WalEvent.Row> added = new ArrayList<>();
    for (WalEvent event : events) {
      if (inRuns && event instanceof WalEvent.Row row && run.add(row, router)) {
        added.add(row);
        continue;
      } else if (!added.isEmpty()) {
        pass.accept(run.finish(added, router));
        added.clear();
      }
      pass.accept(event);
      if (event instanceof WalEvent.Commit) {
        capture.flush(false);
      }
    }
    assertThat(capture.catalog().closed()).containsOnlyKeys(8);
    return frames;
  }

  private static Capture capture(List<String> frames) {
    return new Capture(
        new Capture.Settings(8 << 20, 8 << 20, Long.MAX_VALUE, Long.MAX_VALUE, false),
        Fixtures.subject(CHANNELS, Map.of(7, List.of(0, 1, 2, 3), 8, List.of(3, 1))),
        new Capture.Recovered(
            1,
            Collections.nCopies(CHANNELS + 1, EMPTY),
            new ChannelWatermarks(
                CapturePartition.whole(CHANNELS),
                Collections.nCopies(CHANNELS, EMPTY.watermark()),
                EMPTY.watermark()),
            CommitDigest.NONE),
        frame -> frames.add(HexFormat.of().formatHex(frame.encode())));
  }
}
