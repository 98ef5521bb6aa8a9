package tidemark.node.role.capture;

import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.schema.Catalog;
import tidemark.core.schema.UserType;
import tidemark.node.RateLimitedLog;
import tidemark.node.base.config.TableSelection;
import tidemark.node.base.task.Scope;
import tidemark.node.io.cluster.CaptureWarnings;
import tidemark.node.io.source.SchemaProbe;
import tidemark.node.io.source.Source;
import tidemark.node.io.source.objects.SourceCatalog;

/**
 * A fallback for DDL that the event trigger misses. It compares the source's catalogs with
 * capture's at intervals. What differs is announced like any DDL, which closes the tables
 * concerned. It also applies a new {@code include} or {@code exclude}.
 */
final class SchemaComparison {
  private static final Logger LOG = LoggerFactory.getLogger(SchemaComparison.class);

  private static final Duration SHORTEST_INTERVAL = Duration.ofSeconds(1);

  /** The pause is this many times as long as a comparison, so it takes 3% of a core at most. */
  private static final int PAUSE_FACTOR = 30;

  /** DROP INDEX CONCURRENTLY may be waiting for us, for ten seconds at most. */
  private static final long REQUEST_POLL_MILLIS = 200;

  /**
   * The session is reopened this often, since a "smart" shutdown of the source waits for every
   * session to end.
   */
  private static final Duration SESSION_LIFE = Duration.ofMinutes(1);

  /** A definition can change with no change of version, as when a function in it is renamed. */
  private static final Duration FULL_COMPARISON = Duration.ofMinutes(10);

  /** Each try can hold up a busy table's statements for a moment. */
  private static final Duration PUBLISHING_RETRY = Duration.ofSeconds(10);

  private final RateLimitedLog problemLog = new RateLimitedLog(LOG);
  private final Source source;
  private final Source.Slot slot;
  private final CaptureLoop captureLoop;
  private final ResyncNoter noter;
  private final CaptureWarnings warnings;
  private final Optional<Supplier<TableSelection>> configured;

  /** The version at which each relation was last found to match capture's catalog. */
  private final Map<Integer, Long> agreed = new HashMap<>();

  /** The tables that were locked when their publication or identity was to be changed. */
  private final Set<Integer> publishingPending = new TreeSet<>();

  private long publishingTriedNanos = System.nanoTime();
  private long agreedSinceNanos = System.nanoTime();
  private Optional<TableSelection> selected = Optional.empty();
  private Optional<TableSelection> lastConfigured;

  SchemaComparison(
      Source source,
      Source.Slot slot,
      CaptureLoop captureLoop,
      ResyncNoter noter,
      Optional<Supplier<TableSelection>> configured,
      CaptureWarnings warnings) {
    this.warnings = warnings;
    this.source = source;
    this.slot = slot;
    this.captureLoop = captureLoop;
    this.noter = noter;
    this.configured = configured;
    lastConfigured = configured.map(Supplier::get);
  }

  void run(Scope parent) throws SQLException, InterruptedException {
    while (true) {
      try (Scope scope = parent.own(new Scope())) {
        Optional<SchemaProbe> probe = source.schemaProbe(scope, slot);
        if (probe.isEmpty()) {
          Thread.sleep(Long.MAX_VALUE);
        }
        for (long opened = System.nanoTime(); isWithin(SESSION_LIFE, opened); ) {
          select(probe.get());
          retryPublishing(probe.get());
          noter.update(probe.get().resyncNotes());
          Duration pause = compare(probe.get()).multipliedBy(PAUSE_FACTOR);
          for (long since = System.nanoTime();
              isWithin(SHORTEST_INTERVAL, since) || isWithin(pause, since); ) {
            serveRequests(probe.get());
            Thread.sleep(REQUEST_POLL_MILLIS);
          }
        }
      }
    }
  }

  /**
   * Applies the table selection once two reads in a row agree, so that a half-written configuration
   * file drops no table.
   */
  private void select(SchemaProbe probe) throws SQLException {
    Optional<TableSelection> now = configured.map(Supplier::get);
    if (now.isPresent() && now.equals(lastConfigured) && !now.equals(selected)) {
      List<Problem> mistakes = probe.mistakesIn(now.get());
      if (!mistakes.isEmpty()) {
        String refusal = "the selection of tables stays as it is, since " + mistakes.get(0);
        problemLog.warn(refusal);
        warnings.selection(refusal);
        return;
      }
      if (probe.select(now.get())) {
        agreed.clear(); // Other types may be accepted now.
        LOG.info("the selection of tables is now {}", now.get());
      }
      selected = now;
    }
    warnings.selection("");
    lastConfigured = now;
  }

  private void retryPublishing(SchemaProbe probe) throws SQLException {
    if (!isWithin(PUBLISHING_RETRY, publishingTriedNanos)) {
      publishingPending.retainAll(probe.fixPublishing(publishingPending));
      publishingTriedNanos = System.nanoTime();
    }
  }

  /** Returns how long it took to read the versions, which is the fixed cost of every comparison. */
  private Duration compare(SchemaProbe probe) throws SQLException, InterruptedException {
    if (!isWithin(FULL_COMPARISON, agreedSinceNanos)) {
      agreed.clear();
      agreedSinceNanos = System.nanoTime();
    }
    Catalog known = captureLoop.catalog();
    List<Integer> types = known.types().stream().map(UserType::id).toList();
    long began = System.nanoTime();
    Map<Integer, Long> versions = probe.versions(types);
    Duration took = Duration.ofNanos(System.nanoTime() - began);
    for (SchemaChange renaming : probe.compareNames(known)) {
      awaitRead(probe, probe.announce(renaming));
    }

    agreed.entrySet().retainAll(versions.entrySet());
    Set<Integer> suspects = new TreeSet<>(versions.keySet());
    suspects.addAll(known.source().relations().keySet());
    suspects.removeAll(agreed.keySet());
    if (!suspects.isEmpty() && agree(probe, suspects, types)) {
      suspects.stream()
          .filter(versions::containsKey)
          .forEach(id -> agreed.put(id, versions.get(id)));
    }
    return took;
  }

  /** Returns whether the two sides agree on all suspects. If not, the differences are announced. */
  private boolean agree(SchemaProbe probe, Set<Integer> suspects, List<Integer> types)
      throws SQLException, InterruptedException {
    Set<Integer> relations = new TreeSet<>(suspects);
    boolean withTypes = relations.remove(SourceCatalog.TYPES_AND_SCHEMAS);
    if (withTypes) {
      // A table may be unsupported only because of its schema's name, so a rename can fix it.
      relations.addAll(captureLoop.catalog().closed().keySet());
    }
    publishingPending.addAll(
        probe.fixPublishing(
            relations.stream().filter(id -> !publishingPending.contains(id)).toList()));
    SchemaChange.Ddl present = probe.describe(relations, withTypes ? types : List.of());
    awaitRead(probe, probe.flush());
    Catalog catalog = captureLoop.catalog();
    Optional<SchemaChange.Ddl> news = present.changesTo(catalog);
    if (news.isPresent()) {
      LOG.debug("the comparison of the catalogs found changes to {}", news.get().examined());
      awaitRead(probe, probe.announce(news.get()));
    }
    return news.isEmpty() && present.isCurrentFor(catalog);
  }

  private void awaitRead(SchemaProbe probe, Lsn lsn) throws SQLException, InterruptedException {
    for (long poll = 5;
        !captureLoop.read().covers(lsn);
        poll = Math.min(REQUEST_POLL_MILLIS, poll * 2)) {
      Thread.sleep(poll);
      serveRequests(probe);
    }
  }

  private void serveRequests(SchemaProbe probe) throws SQLException {
    probe.serveRequests(captureLoop.isHeldUpByQueues());
  }

  private static boolean isWithin(Duration time, long sinceNanos) {
    return System.nanoTime() - sinceNanos < time.toNanos();
  }
}
