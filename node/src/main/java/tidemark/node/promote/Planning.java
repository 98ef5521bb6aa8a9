package tidemark.node.promote;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import tidemark.core.log.Lsn;
import tidemark.core.routing.Plan;
import tidemark.core.schema.Catalog;
import tidemark.node.Json;
import tidemark.node.config.Copy;
import tidemark.node.config.Site;
import tidemark.node.postgres.Session;
import tidemark.node.postgres.Sql;
import tidemark.node.promote.convert.Conversion;
import tidemark.node.promote.convert.DefinitionChoice;
import tidemark.node.promote.convert.Outline;
import tidemark.node.promote.convert.Phase;
import tidemark.node.promote.convert.Role;
import tidemark.node.promote.convert.ShardLogins;
import tidemark.node.promote.convert.Spread;
import tidemark.node.promote.convert.Steps;
import tidemark.node.promote.definitions.StoredDefinitions;
import tidemark.node.promote.sequence.Sequences;
import tidemark.node.replica.Installation;
import tidemark.node.replica.head.HeadLayout;
import tidemark.node.replica.quarantine.QuarantineTable;
import tidemark.node.replica.revision.Revisions;
import tidemark.node.setup.Setup;

/**
 * Takes the chosen copies back to the final LSN, and writes each server's steps into it. No step is
 * run before all servers have theirs, so until then the copies' storage is there to be looked at.
 */
final class Planning {
  private final Chosen chosen;
  private final Basis basis;
  private final Lsn lsn;

  Planning(Chosen chosen, Basis basis) {
    this.chosen = chosen;
    this.basis = basis;
    lsn = chosen.decision().finalLsn();
  }

  void run() throws SQLException {
    if (chosen.front().stored("notes", String[].class).isPresent()) {
      return;
    }
    for (Server copy : chosen.copies()) {
      if (copy.stored("undone", Rewind.Undone[].class).isEmpty()) {
        rewind(copy);
      }
    }
    Session first = chosen.copies().get(0).session();
    Setup setup = Setup.on(new Installation(first)).orElseThrow();
    Revisions.Entry revision = new Revisions(first).latest();
    Catalog catalog = revision.source();
    for (Server copy : chosen.copies()) {
      catalog = new QuarantineTable(copy.session()).closeIn(catalog, lsn);
    }
    DefinitionChoice definitions =
        basis.planned()
            ? DefinitionChoice.exact(catalog, basis.definitions())
            : DefinitionChoice.among(
                new StoredDefinitions(first).around(lsn), lsn, catalog, revision.since());
    List<String> tokens = new ArrayList<>();
    for (Server copy : chosen.copies()) {
      tokens.add(copy.token());
    }
    ShardLogins logins = new ShardLogins(first, definitions.outline(), setup.plan(), tokens);
    for (Server server : chosen.all()) {
      if (server.stored("notes", String[].class).isEmpty()) {
        server.begin("planning the steps", true);
        Steps steps = plan(server, definitions, setup.plan(), logins);
        server.session().execute("BEGIN; " + Sql.load(getClass(), "tools.sql"));
        server.session().execute(OwnerCheck.runAsFunctions());
        if (server.isHead()) {
          headLayout(setup).revertTo(server.session(), catalog, lsn);
        }
        steps.store(server.session());
        server.session().execute("COMMIT");
        server.rest();
      }
    }
  }

  private void rewind(Server copy) throws SQLException {
    Session session = copy.session();
    copy.begin("taking back what lies above " + lsn, true);
    session.execute("BEGIN");
    List<Rewind.Undone> undone = new Rewind(session, lsn).run(copy.isBehindHead());
    session.call("UPDATE tidemark.promotion SET undone = ?", Json.write(undone));
    session.execute("COMMIT");
    copy.rest();
  }

  private HeadLayout headLayout(Setup setup) {
    List<Copy> copies =
        chosen.copies().stream()
            .map(each -> new Copy("", each.shard(), 0, each.uri(), true))
            .toList();
    Site site = new Site("", List.of(chosen.front().uri()), copies, false);
    return new HeadLayout(site, setup.plan(), setup.id(), setup.queues(), Duration.ZERO);
  }

  private Steps plan(Server server, DefinitionChoice definitions, Plan plan, ShardLogins logins)
      throws SQLException {
    Outline outline = definitions.outline();
    Role role = chosen.decision().roles().get(server.token());
    Steps steps = new Steps(definitions.certainty());
    definitions.caveat().ifPresent(steps::note);
    if (role == Role.HEAD) {
      HeadSteps.connect(steps, server.uri(), chosen.copies(), logins);
    }
    steps.require(
        Phase.CONVERT,
        "tidemark.consistent_lsn()",
        "CREATE OR REPLACE FUNCTION tidemark.consistent_lsn() RETURNS pg_lsn LANGUAGE sql STABLE PARALLEL SAFE RETURN '%s'::pg_lsn"
            .formatted(lsn));
    Spread spread = new Spread(plan, (server.isHead() ? chosen.copies().get(0) : server).shard());
    new Conversion(server.session(), role, outline, spread, logins, steps).plan();
    if (role == Role.SHARD) {
      logins.createOn(server.shard(), steps);
    } else {
      List<Session> shards = chosen.copies().stream().map(Server::session).toList();
      new Sequences(outline, shards, basis.sequences(), lsn).addTo(steps);
    }
    return steps;
  }
}
