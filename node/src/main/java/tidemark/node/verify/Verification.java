package tidemark.node.verify;

import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import tidemark.core.ProblemException;
import tidemark.node.config.Config;
import tidemark.node.config.ConfigException;
import tidemark.node.config.Copy;
import tidemark.node.config.DatabaseUri;
import tidemark.node.task.Scope;
import tidemark.node.terminal.ProgressBar;

/** One pass for all tables, and a few more for those that changed under it. */
public final class Verification {
  private static final int PASSES = 4;
  private static final long PAUSE_MILLIS = 1000;

  private final Config config;
  private final Request request;
  private final Consumer<String> progress;
  private final Map<Integer, Report.Outcome> outcomes = new HashMap<>();

  /** The ids of the tables without a final outcome; not known until a catalog has been read. */
  private Optional<Set<Integer>> pending = Optional.empty();

  /** {@code progress} hears what is being done. */
  public Verification(Config config, Request request, Consumer<String> progress) {
    this.config = config;
    this.request = request;
    this.progress = progress;
  }

  public Report run() throws Exception {
    if (!(config.source() instanceof DatabaseUri source)) {
      throw new ConfigException("a generator cannot be verified", "", "Name a PostgreSQL source.");
    }
    long started = System.nanoTime();
    for (int number = 0; number < PASSES && !pending.map(Set::isEmpty).orElse(false); number++) {
      Thread.sleep(number * PAUSE_MILLIS);
      progress.accept("taking a snapshot, which waits for the source's open transactions to end");
      try (Scope scope = new Scope()) {
        Freeze freeze = new Freeze(scope, config, source, request);
        Pass pass = new Pass(freeze, request.limit());
        if (pass.hasAWholeSite()) {
          compare(pass);
        } else if (!freeze.isUnlucky() || number == PASSES - 1) {
          throw freeze.noCopy();
        }
      } catch (SQLException | ProblemException e) {
        if (outcomes.isEmpty()) {
          throw e instanceof SQLException ? new ProblemException(e.getMessage(), "", "") : e;
        }
        progress.accept(e.getMessage());
        break; // What has been found so far still holds.
      }
    }
    return Report.of(
        request.copiesIn(config).stream().map(Copy::name).toList(),
        outcomes.values().stream().sorted(Comparator.comparing(Report.Outcome::table)).toList(),
        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - started));
  }

  private void compare(Pass pass) throws Exception {
    Set<Integer> ids = pending.orElseGet(() -> request.tablesIn(pass.catalog()));
    pending = Optional.of(ids);
    List<Integer> tables = Request.all(pass.catalog()).stream().filter(ids::contains).toList();
    // Any others have been dropped since the last pass.
    ids.forEach(outcomes::remove);
    ids.retainAll(Set.copyOf(tables));
    try (ProgressBar bar = new ProgressBar(progress)) {
      for (int done = 0; done < tables.size(); done++) {
        int table = tables.get(done);
        bar.step((double) done / tables.size(), "comparing " + pass.catalog().nameOf(table));
        Pass.Result result = pass.compare(table);
        outcomes.put(table, result.outcome());
        if (result.isFinal()) {
          ids.remove(table);
        }
      }
    }
  }
}
