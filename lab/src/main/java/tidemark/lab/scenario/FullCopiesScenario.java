package tidemark.lab.scenario;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import tidemark.core.log.Lsn;
import tidemark.lab.rig.ChildProcess;
import tidemark.lab.rig.ClusterShape;
import tidemark.lab.rig.CoreShares;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Site;
import tidemark.lab.workload.CoreSchema;

/**
 * Three full copies join the first, and the look-ups of four are compared with those of one. Each
 * has an eighth of the cores to itself, on which it also applies the load.
 */
final class FullCopiesScenario {
  private static final int COPIES = 4;
  private static final int ROUNDS = 3;
  private static final int CLIENTS_FOR_A_CORE = 3;

  private final ScenarioRun run;
  private final List<Site> sites = new ArrayList<>();
  private final LongAdder failed = new LongAdder();

  private FullCopiesScenario(ScenarioRun run) {
    this.run = run;
  }

  static Variant variant() {
    return new Variant(
        "copies",
        Set.of(ScenarioSource.Kind.POSTGRES),
        needs ->
            needs
                .core(needs.scale.pick(CoreSchema.USUAL_TABLES, 14))
                .rate(needs.scale.pick(needs.rate, needs.rate / 5))
                .shape(ClusterShape.parse("3xcoordination+queue+capture+gate+apply"))
                .successiveSites(),
        run -> new FullCopiesScenario(run).play());
  }

  private void play() {
    addSites();
    List<Double> ratios = new ArrayList<>();
    try (CoreShares cores =
        new CoreShares(sites.stream().map(site -> site.copies().get(0).postgres()).toList())) {
      int clients = CLIENTS_FOR_A_CORE * cores.ofEachServer();
      lookUpsASecond(sites, clients);
      for (int round = 1; round <= ROUNDS; round++) {
        // Each in turn, since the first also has the checker's readers.
        double one =
            sites.stream().mapToDouble(site -> lookUpsASecond(List.of(site), clients)).sum()
                / COPIES;
        double all = lookUpsASecond(sites, clients);
        run.sheet().figure("round %d: look-ups of one copy".formatted(round), one, "a second");
        run.sheet().figure("round %d: look-ups of four".formatted(round), all, "a second");
        ratios.add(all / one);
      }
    }
    run.sheet().atLeast("four copies against one, at worst", Collections.min(ratios), 3.3, "times");
    run.sheet().promise("every look-up got its row", failed.sum() == 0, failed + " did not");
  }

  private void addSites() {
    sites.add(run.servers().site());
    while (sites.size() < COPIES) {
      sites.add(run.servers().addSite("site" + sites.size(), Site.Layout.ONE_SERVER, run.scale()));
    }
    double began = run.event("add three sites");
    ChildProcess reload = run.servers().cluster().command("reload");
    run.sheet().promise("the reload succeeds", reload.awaitExit(ScenarioRun.TIMEOUT) == 0, "");
    awaitAllCurrent();
    run.sheet().figure("they follow after", run.event("they follow") - began, "s");
  }

  private void awaitAllCurrent() {
    Lsn end = run.source().end();
    for (Site site : sites) {
      run.await(
          "every site to catch up",
          () ->
              SiteSuccession.endpoint(site)
                  .consistentLsn()
                  .filter(lsn -> lsn.covers(end))
                  .isPresent());
    }
  }

  private double lookUpsASecond(List<Site> copies, int clients) {
    awaitAllCurrent();
    double began = run.event("read from " + copies.size());
    double until = began + (double) run.scale().seconds(3, 1).toSeconds();
    List<CompletableFuture<Long>> counts = new ArrayList<>();
    for (int client = 0; client < copies.size() * clients; client++) {
      Database copy = SiteSuccession.endpoint(copies.get(client % copies.size()));
      counts.add(
          CompletableFuture.supplyAsync(
              () -> lookUp(copy, until), task -> new Thread(task).start()));
    }
    long all = counts.stream().mapToLong(CompletableFuture::join).sum();
    return (double) all / (run.event(all + " look-ups") - began);
  }

  /** An account is asked for in inverse proportion to its rank. */
  private long lookUp(Database copy, double until) {
    int accounts = run.scale().accounts();
    long right = 0;
    try (Connection connection = copy.connect();
        PreparedStatement query =
            connection.prepareStatement("SELECT reference, amount FROM accounts WHERE id = ?")) {
      do {
        long rank = (long) Math.pow(accounts, ThreadLocalRandom.current().nextDouble());
        long id = 1 + rank * 7919 % accounts;
        query.setLong(1, id);
        try (ResultSet rows = query.executeQuery()) {
          if (rows.next() && rows.getString(1).equals("TW-" + id) && !rows.next()) {
            right++;
          } else {
            failed.increment();
          }
        }
      } while (run.now() < until);
    } catch (SQLException e) {
      run.event("a look-up has failed: " + e.getMessage());
      failed.increment();
    }
    return right;
  }
}
