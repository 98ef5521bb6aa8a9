package tidemark.node.capture;

import java.io.IOException;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.capture.Load;
import tidemark.core.capture.Release;
import tidemark.core.log.Lsn;
import tidemark.core.revision.Notice;
import tidemark.core.revision.Revision;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.Table;
import tidemark.node.Complaint;
import tidemark.node.cluster.Notes;
import tidemark.node.config.Config;
import tidemark.node.postgres.Database;
import tidemark.node.source.Recopying;
import tidemark.node.source.Source;
import tidemark.node.task.Scope;

/**
 * Copies closed tables again, through the queues, while all others go on.
 *
 * <p>A first notice has the workers defer the table's changes. Then a snapshot is taken, and its
 * rows travel in pieces. A last notice has the workers replay what came after the snapshot, and
 * opens the table. It is sent only when the rows can no longer be lost. Until then nothing else
 * rests on this attempt: the next one starts over under a new token.
 */
final class Resync {
  private static final Logger LOG = LoggerFactory.getLogger(Resync.class);

  private static final long LOOK_MILLIS = 20;
  private static final long IDLE_MILLIS = 100;
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(2);

  private static final int PIECE_BYTES = 512 << 10;

  /** Other tables' changes queue behind the pieces, so only a few are on their way at a time. */
  private static final int PIECES_UNPUBLISHED = 3;

  /** A site that has stopped slows the copy to this pace, and no further. */
  private static final long PIECE_PATIENCE_NANOS = Duration.ofMillis(250).toNanos();

  private final Source source;
  private final Source.Slot slot;
  private final Pacer pacer;
  private final Release release;
  private final Notes notes;
  private final Complaint complaint = new Complaint(LOG);
  private final SecureRandom random = new SecureRandom();

  Resync(Config config, Source source, Source.Slot slot, Pacer pacer, Notes notes) {
    this.source = source;
    this.slot = slot;
    this.pacer = pacer;
    this.notes = notes;
    release = new Release(config.queue().copies() > 1);
  }

  void run() throws Exception {
    while (true) {
      Thread.sleep(IDLE_MILLIS);
      if (pacer.catalog().closed().isEmpty() && !pacer.lacksDefinitions()) {
        notes.resync("");
        continue;
      }
      try (Scope scope = new Scope()) {
        scope.runAside("resync", () -> attendToClosed(scope));
      } finally {
        pacer.withdrawPieces();
      }
    }
  }

  private void attendToClosed(Scope scope) throws Exception {
    Recopying recopying = source.recopying(scope, slot).orElseThrow();
    if (pacer.lacksDefinitions()) {
      Thread.sleep(AFTER_A_FAILURE.toMillis() / 4); // More DDL is likely to follow.
      awaitRead(recopying.define());
    }
    Catalog catalog = pacer.catalog();
    Map<Integer, Long> tokens = new LinkedHashMap<>();
    List<String> failures = new ArrayList<>();
    Lsn begun = Lsn.ZERO;
    for (int relation : catalog.closed().keySet()) {
      long token = 1 + (random.nextLong() >>> 2);
      try {
        begun = recopying.begin(relation, token);
        tokens.put(relation, token);
      } catch (SQLException e) {
        failures.add(explain(catalog, relation, e));
      }
    }
    awaitRead(begun);
    tokens.entrySet().removeIf(each -> !pacer.catalog().isCopying(each.getKey(), each.getValue()));
    if (!tokens.isEmpty()) {
      failures.addAll(copy(scope, recopying, catalog, tokens));
    }
    if (!failures.isEmpty()) {
      notes.resync(String.join("\n", failures));
      complaint.warn(failures.get(0));
      Thread.sleep(AFTER_A_FAILURE.toMillis());
    }
  }

  /** Copies the tables from one snapshot. Returns why each that stays closed does. */
  private List<String> copy(
      Scope scope, Recopying recopying, Catalog catalog, Map<Integer, Long> tokens)
      throws Exception {
    List<String> failures = new ArrayList<>();
    notes.resync(
        "about to copy tables again; that waits for the source's open transactions to end");
    Source.Snapshot snapshot = source.snapshot(scope, slot);
    for (Map.Entry<Integer, Long> each : tokens.entrySet()) {
      try {
        new Copying(recopying, each.getKey(), each.getValue()).run(snapshot);
      } catch (SQLException e) {
        failures.add(explain(catalog, each.getKey(), e));
      } catch (Overtaken e) {
        LOG.debug("{} changed while it was being copied again", catalog.nameOf(each.getKey()));
      }
    }

    return failures;
  }

  private static String explain(Catalog catalog, int relation, SQLException failure)
      throws SQLException {
    if (Database.isAway(failure)) {
      throw failure;
    }
    return "%s stays closed to readers: %s"
        .formatted(catalog.nameOf(relation), failure.getMessage());
  }

  private void awaitRead(Lsn lsn) throws InterruptedException {
    while (!pacer.read().covers(lsn)) {
      Thread.sleep(LOOK_MILLIS / 10);
    }
  }

  /** A revision has voided the token. */
  private static final class Overtaken extends IOException {
    private static final long serialVersionUID = 1;
  }

  /** One table's rows on their way. */
  private final class Copying {
    private final Recopying recopying;
    private final int table;
    private final long token;
    private final Deque<Lsn> unpublished = new ArrayDeque<>();
    private final long startedNanos = System.nanoTime();
    private Lsn last = Lsn.ZERO;
    private long pieces;
    private long rows;

    Copying(Recopying recopying, int table, long token) {
      this.recopying = recopying;
      this.table = table;
      this.token = token;
    }

    void run(Source.Snapshot snapshot) throws IOException, SQLException, InterruptedException {
      Table described = snapshot.catalog().table(table).orElseThrow(Overtaken::new);
      String name = described.qualifiedName();
      int stretches = snapshot.pieces(described);
      LOG.info("copying table {} again, as of {}", name, snapshot.lsn());
      RowParser parser = new RowParser(PIECE_BYTES, this::send);
      for (int stretch = 0; stretch < stretches; stretch++) {
        notes.resync(
            "copying %s again: %,d rows, %d%%".formatted(name, rows, 100 * stretch / stretches));
        snapshot.read(described, stretch, Source.Snapshot.NO_HORIZON, parser);
      }
      parser.finish();
      notes.resync(
          "copying %s again: all %,d rows are sent, and it opens once they cannot be lost. With one copy of the queues, every site must have them first"
              .formatted(name, rows));
      awaitRead(last);
      while (!release
          .advance(pacer.lowestMark().lsn(), pacer.durable().consistent())
          .covers(last)) {
        Thread.sleep(LOOK_MILLIS);
      }
      awaitRead(recopying.announce(new Revision.Open(table, token, snapshot.lsn())));
      LOG.info(
          "copied {} rows of {} again in {} ms",
          rows,
          name,
          (System.nanoTime() - startedNanos) / 1_000_000);
    }

    private void send(Load piece) throws IOException {
      try {
        if (unpublished.size() >= PIECES_UNPUBLISHED) {
          awaitPublished(unpublished.removeFirst());
        }
        if (!pacer.catalog().isCopying(table, token)) {
          throw new Overtaken();
        }
        Notice.Piece notice = new Notice.Piece(table, token, pieces++);
        pacer.offer(notice, piece);
        last = recopying.announce(notice);
        unpublished.add(last);
        rows += piece instanceof Load.Rows some ? some.rows().size() : 0;
      } catch (SQLException | InterruptedException e) {
        throw new IOException(e.getMessage(), e);
      }
    }

    private void awaitPublished(Lsn lsn) throws InterruptedException {
      awaitRead(lsn);
      long since = System.nanoTime();
      while (!pacer.durable().consistent().covers(lsn)
          && System.nanoTime() - since < PIECE_PATIENCE_NANOS) {
        Thread.sleep(LOOK_MILLIS / 10);
      }
    }
  }
}
