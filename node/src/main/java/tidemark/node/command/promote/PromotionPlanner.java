package tidemark.node.command.promote;

import com.google.common.collect.Sets;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.PromotionChoice;
import tidemark.core.schema.Catalog;
import tidemark.node.Json;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.postgres.Sql;
import tidemark.node.command.promote.contents.StagedContents;
import tidemark.node.command.promote.convert.ClosedTableParts;
import tidemark.node.command.promote.convert.ConversionPhase;
import tidemark.node.command.promote.convert.ConversionPlanner;
import tidemark.node.command.promote.convert.ConversionSteps;
import tidemark.node.command.promote.convert.DefinitionChoice;
import tidemark.node.command.promote.convert.InPlaceSteps;
import tidemark.node.command.promote.convert.PromotedTables;
import tidemark.node.command.promote.sequence.SequencePlanner;
import tidemark.node.io.definitions.DefinitionParser;
import tidemark.node.io.promotion.GeneratedInPlace;
import tidemark.node.io.promotion.OwnerCheck;
import tidemark.node.io.promotion.SourceNames;
import tidemark.node.io.replica.ddl.CatalogVersions;
import tidemark.node.io.replica.follow.CarriedObjects;
import tidemark.node.io.replica.quarantine.QuarantineTable;
import tidemark.node.io.replica.reader.DemotedRole;
import tidemark.node.io.replica.reader.ReaderSchema;

/**
 * Rewinds the chosen copies to the final LSN, and stores each server's steps in that server. The
 * primary gets the conversion, and the list of what to gather. The other shards only set aside
 * their parts of closed tables. No step runs before all have theirs, so until then the storage can
 * still be inspected.
 */
final class PromotionPlanner {
  /** PostgreSQL gives this for a full lock table. */
  private static final String OUT_OF_MEMORY = "53200";

  private static final int TABLES_PER_STEP = 10;

  private final ChosenServers chosen;
  private final PromotionInputs inputs;
  private final PromotionChoice choice;
  private final Lsn lsn;
  private Optional<Outline> outline = Optional.empty();

  /**
   * What the plans of all servers go by.
   *
   * @param reopened the names of the closed tables that have been brought up to the final LSN
   */
  private record Outline(
      DefinitionChoice definitions,
      Map<Integer, Lsn> lastWhole,
      GatheringPlan gathering,
      List<String> reopened) {}

  PromotionPlanner(ChosenServers chosen, PromotionInputs inputs, PromotionChoice choice) {
    this.choice = choice;
    this.chosen = chosen;
    this.inputs = inputs;
    lsn = chosen.decision().finalLsn();
  }

  /** For a server that has no steps yet, once all have been rewound. */
  void plan(SiteServer server) throws SQLException {
    Outline site = outline.isPresent() ? outline.get() : outline();
    outline = Optional.of(site);
    server.begin("planning the steps", true);
    boolean isPrimary = server.equals(chosen.primary());
    String where = chosen.donors().isEmpty() ? "" : " on " + server.uri();
    if (server.layout().hasTablesInPlace()) {
      settle(server, site.definitions());
    }
    ConversionSteps steps =
        stepsOf(
            server,
            site.definitions(),
            new ClosedTableParts(
                site.lastWhole(), site.gathering().closedTables(), isPrimary, where));
    for (String table : site.reopened()) {
      steps.note(
          "The resync of %s had not finished. The table has the replica's rows from before it, with all changes since."
              .formatted(table));
    }
    CompletableFuture<List<byte[]>> rows = CompletableFuture.supplyAsync(steps::asCsv);
    server.session().execute("BEGIN; " + Sql.load(getClass(), "step-functions.sql"));
    server
        .session()
        .execute(
            Sql.template(
                getClass(), "run-as.sql", Map.of("unassumable", OwnerCheck.queryForSteps())));
    server.session().execute(Sql.load(getClass(), "run-harmless.sql"));
    server.session().execute(Sql.load(getClass(), "privileges.sql"));
    server.session().execute(GeneratedInPlace.function("tidemark"));
    server.session().execute(SourceNames.checkFunction());
    server.session().execute(ReaderSchema.pinSearchPath());
    if (isPrimary) {
      site.gathering().store();
      RetiredServers.reinstate(server);
    }
    steps.store(server.session(), rows.join());
    server.session().execute("COMMIT");
    server.endWatch();
  }

  private Outline outline() throws SQLException {
    Session first = chosen.copies().get(0).session();
    CatalogVersions.Entry catalogNumber = new CatalogVersions(first).latest();
    Catalog catalog = catalogNumber.source();
    for (SiteServer copy : chosen.copies()) {
      catalog = new QuarantineTable(copy.session()).closeIn(catalog, lsn);
    }
    Catalog shown = catalog;
    ClosedTableRecovery recovery = new ClosedTableRecovery(chosen.copies(), lsn);
    catalog = recovery.reopenIn(shown, choice);
    Map<Integer, Lsn> lastWhole = recovery.lastWhole(catalog);
    DefinitionParser parser = chosen.primary().parser();
    DefinitionChoice definitions =
        inputs.planned()
            ? chosen.primary().exact(catalog, inputs.definitions())
            : DefinitionChoice.stored(first, parser, lsn, catalog, catalogNumber.since());
    return new Outline(
        definitions,
        lastWhole,
        new GatheringPlan(chosen, catalog, lastWhole),
        Sets.difference(shown.closed().keySet(), catalog.closed().keySet()).stream()
            .map(shown::nameOf)
            .toList());
  }

  void rewind(SiteServer copy, int applyConnections) throws Exception {
    Session session = copy.session();
    if (copy.layout().showsOnlyBatchEnds()) {
      session.execute("UPDATE tidemark.promotion SET undone = '[]'");
      return;
    }
    copy.begin("rolling back the changes above " + lsn, true);
    if (!new DemotedRole(session).takeViewsBack()) {
      throw new SQLException("a reader holds a view that Tidemark's role must take back", "55P03");
    }
    new CarriedObjects(session).withdraw();
    unhideRoutines(session);
    Map<Integer, RewindToLsn.Undone> large = new ParallelRewind(copy, lsn, applyConnections).run();
    try {
      rewindAtOnce(copy, large);
    } catch (SQLException e) {
      if (!OUT_OF_MEMORY.equals(e.getSQLState())) {
        throw e;
      }
      session.execute("ROLLBACK");
      takeBackSchemaInSteps(copy);
      rewindAtOnce(copy, large);
    }
    copy.endWatch();
  }

  private void unhideRoutines(Session session) throws SQLException {
    session.execute(String.join(";\n", session.texts(Sql.load(getClass(), "unhide-routines.sql"))));
  }

  /**
   * Leaves a server whose tables stay in place with only what the promoted database is to have, so
   * that the steps need only add to that. It can be repeated.
   */
  private void settle(SiteServer server, DefinitionChoice definitions) throws SQLException {
    Session session = server.session();
    session.execute(
        "SET synchronous_commit = off; "
            + server.layout().promotionScript()
            + Sql.load(getClass(), "in-place.sql"));
    server
        .following(lsn, Optional.of(inputs.definitions()).filter(unused -> inputs.planned()))
        .follow(lsn);
    if (!definitions.hasAllDdl()) {
      session.call("SELECT tidemark.shed_unproven_indexes()");
    }
    InPlaceSteps.setAsideMisfits(session, server.layout(), definitions.outline());
    session.call("SELECT tidemark.withdraw_imitations()");
    unhideRoutines(session);
    server.layout().endApplying(session);
    session.execute("SET synchronous_commit = on");
  }

  /** For a lock table that is too small. Readers get 40001 until their tables are converted. */
  private void takeBackSchemaInSteps(SiteServer copy) throws SQLException, InterruptedException {
    Session session = copy.session();
    session.execute("DELETE FROM tidemark.serving");
    copy.otherSessions().awaitOrEndReaders();
    for (boolean more = true; more; ) {
      session.execute("BEGIN");
      more =
          new RewindToLsn(session, lsn).takeBackSomeChanges(copy.isBehindHead(), TABLES_PER_STEP);
      session.execute("COMMIT");
    }
  }

  private void rewindAtOnce(SiteServer copy, Map<Integer, RewindToLsn.Undone> large)
      throws SQLException {
    Session session = copy.session();
    session.execute("BEGIN");
    List<RewindToLsn.Undone> undone =
        new RewindToLsn(session, lsn)
            .run(copy.isBehindHead(), inputs.planned() && copy.isUnchangedSince(lsn), large);
    session.call("UPDATE tidemark.promotion SET undone = ?", Json.write(undone));
    session.execute("COMMIT");
  }

  private ConversionSteps stepsOf(
      SiteServer server, DefinitionChoice definitions, ClosedTableParts closed)
      throws SQLException {
    PromotedTables promotedTables = definitions.outline();
    ConversionSteps steps = new ConversionSteps(definitions);
    if (!closed.isPrimary()) {
      ConversionPlanner.planClosedTables(server.session(), promotedTables, closed, steps);
      return steps;
    }
    definitions.caveat().ifPresent(steps::note);
    steps.require(
        ConversionPhase.CONVERT,
        "tidemark.consistent_lsn()",
        """
        CREATE OR REPLACE FUNCTION tidemark.consistent_lsn() RETURNS pg_lsn
          LANGUAGE plpgsql STABLE PARALLEL SAFE SET search_path = pg_catalog, pg_temp AS $$
        BEGIN
          IF current_setting('tidemark.as_of', true) <> '' THEN
            RAISE 'a promoted database has no cut-offs or pins' USING ERRCODE = '55000',
              HINT = 'Use another site, or run RESET tidemark.as_of.';
          END IF;
          RETURN '%s'::pg_lsn + %d;
        END $$"""
            .formatted(lsn, server.session().number("TABLE tidemark.lsn_offset")));
    new ConversionPlanner(server.session(), server.layout(), promotedTables, steps)
        .plan(Optional.of(closed));
    List<Session> shards = chosen.copies().stream().map(SiteServer::session).toList();
    new SequencePlanner(promotedTables, shards, inputs.sequences(), lsn)
        .addTo(steps, server.layout());
    if (inputs.contents() == null) {
      promotedTables.emptied().ifPresent(steps::note);
      StagedContents.discard(server.session(), steps);
    } else {
      StagedContents.addTo(steps, inputs.contents(), server.session());
    }
    return steps;
  }
}
