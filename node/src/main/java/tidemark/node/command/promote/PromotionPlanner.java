package tidemark.node.command.promote;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tidemark.core.log.Lsn;
import tidemark.core.routing.RoutingPlan;
import tidemark.core.schema.Catalog;
import tidemark.node.Json;
import tidemark.node.base.config.Copy;
import tidemark.node.base.config.Site;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.bootstrap.setup.Setup;
import tidemark.node.command.promote.convert.ConversionPhase;
import tidemark.node.command.promote.convert.ConversionPlanner;
import tidemark.node.command.promote.convert.ConversionSteps;
import tidemark.node.command.promote.convert.DefinitionChoice;
import tidemark.node.command.promote.convert.PromotedRole;
import tidemark.node.command.promote.convert.PromotedTables;
import tidemark.node.command.promote.convert.ReservedWords;
import tidemark.node.command.promote.convert.ShardLogins;
import tidemark.node.command.promote.convert.SourceNames;
import tidemark.node.command.promote.convert.TableShards;
import tidemark.node.command.promote.sequence.SequencePlanner;
import tidemark.node.io.definitions.StoredDefinitions;
import tidemark.node.io.replica.Installation;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.head.HeadLayout;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.view.DemotedRole;
import tidemark.node.io.replica.view.ReaderSchema;

/**
 * Rewinds the chosen copies to the final LSN, and stores each server's steps in that server. No
 * step runs before all servers have theirs, so until then the copies' storage can still be
 * inspected.
 */
final class PromotionPlanner {
  private final ChosenServers chosen;
  private final PromotionInputs inputs;
  private final Lsn lsn;

  PromotionPlanner(ChosenServers chosen, PromotionInputs inputs) {
    this.chosen = chosen;
    this.inputs = inputs;
    lsn = chosen.decision().finalLsn();
  }

  void run() throws SQLException {
    if (chosen.readerEndpoint().stored("notes", String[].class).isPresent()) {
      return;
    }
    for (SiteServer copy : chosen.copies()) {
      if (copy.stored("undone", RewindToLsn.Undone[].class).isEmpty()) {
        rewind(copy);
      }
    }
    Session first = chosen.copies().get(0).session();
    Setup setup = Setup.on(new Installation(first)).orElseThrow();
    CatalogVersions.Entry catalogNumber = new CatalogVersions(first).latest();
    Catalog catalog = catalogNumber.source();
    for (SiteServer copy : chosen.copies()) {
      catalog = new QuarantineTable(copy.session()).closeIn(catalog, lsn);
    }
    Catalog shown = catalog;
    ClosedTableRecovery recovery = new ClosedTableRecovery(chosen.copies(), lsn);
    catalog = recovery.reopenIn(shown);
    Map<Integer, Lsn> lastWhole = recovery.lastWhole(catalog);
    ReservedWords reserved =
        ReservedWords.of(chosen.all().stream().map(SiteServer::session).toList());
    DefinitionChoice definitions =
        inputs.planned()
            ? DefinitionChoice.exact(catalog, reserved.quoteIn(inputs.definitions()))
            : DefinitionChoice.among(
                reserved.quoteIn(new StoredDefinitions(first).around(lsn)),
                lsn,
                catalog,
                catalogNumber.since());
    List<String> tokens = new ArrayList<>();
    for (SiteServer copy : chosen.copies()) {
      tokens.add(copy.token());
    }
    ShardLogins logins = new ShardLogins(first, definitions.outline(), setup.plan(), tokens);
    for (SiteServer server : chosen.all()) {
      if (server.stored("notes", String[].class).isEmpty()) {
        server.begin("planning the steps", true);
        ConversionSteps steps = plan(server, definitions, setup.plan(), logins, lastWhole);
        for (int table : Sets.difference(shown.closed().keySet(), catalog.closed().keySet())) {
          steps.note(
              "The resync of %s had not finished. The table has the replica's rows from before it, with all changes since."
                  .formatted(shown.nameOf(table)));
        }
        server.session().execute("BEGIN; " + Sql.load(getClass(), "step-functions.sql"));
        server.session().execute(OwnerCheck.runAsFunctions());
        server.session().execute(SourceNames.checkFunction());
        if (server.isHead()) {
          server.session().execute(Sql.load(getClass(), "promoted-head.sql"));
          server.session().execute(HeadLayout.keepLabelsInDumps());
        }
        server.session().execute(ReaderSchema.pinSearchPath());
        if (server.isHead()) {
          headLayout(setup).revertTo(server.session(), shown, lsn);
        }
        steps.store(server.session());
        server.session().execute("COMMIT");
        server.endWatch();
      }
    }
  }

  private void rewind(SiteServer copy) throws SQLException {
    Session session = copy.session();
    copy.begin("rolling back the changes above " + lsn, true);
    if (!new DemotedRole(session).takeViewsBack()) {
      throw new SQLException("a reader holds a view that Tidemark's role must take back", "55P03");
    }
    session.execute("BEGIN");
    List<RewindToLsn.Undone> undone = new RewindToLsn(session, lsn).run(copy.isBehindHead());
    session.call("UPDATE tidemark.promotion SET undone = ?", Json.write(undone));
    session.execute("COMMIT");
    copy.endWatch();
  }

  private HeadLayout headLayout(Setup setup) {
    List<Copy> copies =
        chosen.copies().stream()
            .map(each -> new Copy("", each.shard(), 0, each.uri(), true))
            .toList();
    Site site = new Site("", List.of(chosen.readerEndpoint().uri()), copies, false);
    return new HeadLayout(site, setup.plan(), setup.id(), setup.queues(), Duration.ZERO);
  }

  private ConversionSteps plan(
      SiteServer server,
      DefinitionChoice definitions,
      RoutingPlan plan,
      ShardLogins logins,
      Map<Integer, Lsn> lastWhole)
      throws SQLException {
    PromotedTables promotedTables = definitions.outline();
    PromotedRole role = chosen.decision().roles().get(server.token());
    ConversionSteps steps = new ConversionSteps(definitions);
    definitions.caveat().ifPresent(steps::note);
    if (role == PromotedRole.HEAD) {
      HeadSteps.connect(steps, server.uri(), chosen.copies(), logins);
    }
    steps.require(
        ConversionPhase.CONVERT,
        "tidemark.consistent_lsn()",
        "CREATE OR REPLACE FUNCTION tidemark.consistent_lsn() RETURNS pg_lsn LANGUAGE sql STABLE PARALLEL SAFE RETURN '%s'::pg_lsn"
            .formatted(lsn));
    boolean virtual = ConversionPlanner.hasVirtualColumns(server.session());
    for (SiteServer copy : chosen.copies()) {
      virtual &= ConversionPlanner.hasVirtualColumns(copy.session());
    }
    TableShards tableShards =
        new TableShards(plan, (server.isHead() ? chosen.copies().get(0) : server).shard());
    new ConversionPlanner(
            server.session(), role, promotedTables, tableShards, virtual, logins, steps)
        .plan(lastWhole);
    if (role == PromotedRole.SHARD) {
      logins.createOn(server.shard(), steps);
    } else {
      List<Session> shards = chosen.copies().stream().map(SiteServer::session).toList();
      new SequencePlanner(promotedTables, shards, inputs.sequences(), lsn).addTo(steps);
    }
    return steps;
  }
}
