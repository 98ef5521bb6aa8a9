package tidemark.node.bootstrap.setup;

import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.Problem;
import tidemark.core.log.Lsn;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.routing.RoutingPlanner;
import tidemark.core.schema.Catalog;
import tidemark.node.base.config.Config;
import tidemark.node.base.config.ConfigException;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;
import tidemark.node.base.task.Scope;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.versions.head.HeadLayout;
import tidemark.node.io.source.Source;

/**
 * What a first start would do now or, after it, the plan that it chose.
 *
 * @param scripts none once the plan is in force
 */
public record PlanPreview(
    boolean inForce, RoutingPlan plan, Catalog catalog, List<Script> scripts) {
  /** A placeholder id. A first start draws the real one at random. */
  private static final String REPLICATOR = "000000000000";

  /** SQL, and the databases that it would run on. */
  public record Script(String on, String sql) {}

  public static PlanPreview of(Config config) {
    return config.copies().stream()
        .flatMap(copy -> inForceOn(copy).stream())
        .findFirst()
        .orElseGet(() -> ofFirstStart(config));
  }

  private static Optional<PlanPreview> inForceOn(Copy copy) {
    try (Scope scope = new Scope()) {
      Installation installation = Installation.open(scope, copy.uri(), "plan");
      Optional<Setup> setup = Setup.on(installation);
      if (setup.isEmpty()) {
        return Optional.empty();
      }
      Catalog now = new CatalogVersions(installation.session()).at(Lsn.MAX).source();
      return Optional.of(new PlanPreview(true, setup.get().plan(), now, List.of()));
    } catch (SQLException e) {
      return Optional.empty(); // A plan can be made before there is a replica.
    }
  }

  private static PlanPreview ofFirstStart(Config config) {
    Source source = Source.of(config);
    try (Scope scope = new Scope()) {
      Catalog catalog = source.inspect(scope, true).requireCatalog();
      RoutingPlanner planner = ClusterBootstrap.planner(config);
      List<Problem> problems = planner.problems(catalog.tables());
      if (!problems.isEmpty()) {
        throw new ConfigException(problems);
      }
      RoutingPlan plan = planner.plan(catalog.tables(), Lsn.ZERO);
      List<Script> scripts = new ArrayList<>();
      source.script(scope, REPLICATOR).ifPresent(sql -> scripts.add(new Script("the source", sql)));
      config.sites().forEach(site -> scripts.addAll(scripts(config, site, plan, catalog)));
      return new PlanPreview(false, plan, catalog, scripts);
    } catch (IOException | SQLException e) {
      throw new ConfigException(List.of(source.cannotUse(e)));
    }
  }

  private static List<Script> scripts(Config config, Site site, RoutingPlan plan, Catalog catalog) {
    String name = site.name().equals(Site.DEFAULT) ? "the replica" : "site " + site.name();
    String ofCopy = SetupScript.ofCopy(REPLICATOR, site.copies().get(0), catalog);
    if (site.heads().isEmpty()) {
      return List.of(new Script(name, ofCopy));
    }
    HeadLayout head = new HeadLayout(site, plan, REPLICATOR, 0, config.apply().evictAfter());
    return List.of(
        new Script("each copy of " + name, ofCopy),
        new Script("each head of " + name, SetupScript.ofHead(head, catalog)));
  }
}
