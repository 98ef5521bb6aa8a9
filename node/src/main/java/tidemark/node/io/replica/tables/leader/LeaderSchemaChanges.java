package tidemark.node.io.replica.tables.leader;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tidemark.core.Problem;
import tidemark.core.apply.StagedChanges;
import tidemark.core.ddl.SchemaChange;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.core.quarantine.TableFailureException;
import tidemark.core.tables.Generation;
import tidemark.core.tables.SiteSchema;
import tidemark.core.tables.StartOverException;
import tidemark.core.tables.Takeover;
import tidemark.core.tables.wire.TargetTable;
import tidemark.node.SourceMessageCodec;
import tidemark.node.base.postgres.Database;
import tidemark.node.base.postgres.Pipeline;
import tidemark.node.base.postgres.Session;
import tidemark.node.base.task.Retry;
import tidemark.node.base.task.Scope;
import tidemark.node.io.definitions.StoredDefinitions;
import tidemark.node.io.replica.ddl.ChangeName;
import tidemark.node.io.replica.ddl.LastWholeRows;
import tidemark.node.io.replica.ddl.LockBudget;
import tidemark.node.io.replica.ddl.ReaderEviction;
import tidemark.node.io.replica.follow.DefinitionFollower;
import tidemark.node.io.replica.tables.EarlyLabels;
import tidemark.node.io.replica.tables.Generations;
import tidemark.node.io.replica.tables.LeaderSchema;
import tidemark.node.io.replica.tables.TableMigrator;

/** Makes a batch's schema changes and definitions on one leader's session. */
final class LeaderSchemaChanges implements LeaderSchema {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderSchemaChanges.class);

  /** For a table that is gone. The extension refuses a job that has rows for it. */
  private static final TargetTable NO_TABLE = TargetTable.of(0);

  @FunctionalInterface
  private interface Work {
    void run() throws SQLException;
  }

  private final Session session;
  private final ReaderEviction eviction;
  private final DefinitionFollower definitions;
  private final EarlyLabels labels;
  private final int mostRelations;
  private final int mostDefinitions;
  private final boolean waitsForClosedTables;
  private TableMigrator migrator;
  private SiteSchema schema;
  private Set<Integer> committedQuarantine = Set.of();
  private volatile Map<Integer, TargetTable> targets = Map.of();
  private volatile Map<Integer, TargetTable> nextTargets = Map.of();
  private volatile Optional<String> currentChange = Optional.empty();

  LeaderSchemaChanges(
      Session session,
      ReaderEviction eviction,
      DefinitionFollower definitions,
      EarlyLabels labels,
      boolean waitsForClosedTables)
      throws SQLException {
    this.session = session;
    this.labels = labels;
    this.eviction = eviction;
    this.definitions = definitions;
    this.waitsForClosedTables = waitsForClosedTables;
    mostRelations = LockBudget.tablesOnCopy(session);
    mostDefinitions = LockBudget.placeholders(session);
  }

  @Override
  public SiteSchema load() throws SQLException {
    migrator = new TableMigrator(session, labels);
    committedQuarantine = idsOf(migrator.quarantined());
    targets = migrator.targets();
    nextTargets = migrator.nextTargets();
    schema = new SiteSchema(migrator.source(), quarantined(), migrator.renewing());
    return schema;
  }

  @Override
  public SiteSchema make(List<StagedChanges.Barrier> run) throws SQLException {
    List<TableMigrator.Change> changes = new ArrayList<>();
    StringBuilder reports = new StringBuilder();
    definitions.burst().noteChange();
    for (StagedChanges.Barrier barrier : run) {
      SchemaChange change = (SchemaChange) SourceMessageCodec.CODEC.read(barrier.encodedChange());
      if (change instanceof SchemaChange.Redefined report) {
        reports.append(StoredDefinitions.adding(barrier.commit(), barrier.name(), report));
      } else if (!(change instanceof SchemaChange.Cutoff)) {
        changes.add(new TableMigrator.Change(change, barrier.commit()));
        if (!(change instanceof SchemaChange.End)) {
          currentChange = Optional.of(ChangeName.of(change, migrator.source()));
        }
      }
    }
    pastReaders(() -> migrator.make(changes, reports.toString(), eviction.isDue()));
    List<QuarantinedRelation> quarantined = quarantined();
    schema = schema.then(migrator.source(), quarantined, migrator.renewing());
    if (waitsForClosedTables && schema.heldFrom().isPresent() && !migrator.relabelled().isEmpty()) {
      labels.add(migrator.relabelled());
      throw new StartOverException("an enum's new labels have to be committed first");
    }
    // A site that waits commits this only with the table's resync. But no resync is requested
    // before the gate sees a quarantine, so the caller has to commit one first.
    for (QuarantinedRelation each :
        waitsForClosedTables ? quarantined : List.<QuarantinedRelation>of()) {
      if (!each.isNew() && !committedQuarantine.contains(each.id())) {
        throw new TableFailureException(
            each.id(),
            each.since().lsn(),
            List.of(new Problem("a schema change has failed", each.error(), "")));
      }
    }
    return schema;
  }

  @Override
  public SiteSchema takeOver(Takeover plan, Map<Generation.Id, TargetTable> filled)
      throws SQLException {
    session.execute("SAVEPOINT takeover");
    while (true) {
      try {
        tryToTakeOver(plan, filled);
        session.execute("RELEASE takeover");
        return schema;
      } catch (TableFailureException | StartOverException e) {
        throw startingOver(e);
      } catch (SQLException e) {
        if (Database.isRejection(e)) {
          throw startingOver(e);
        } else if (!Database.isLockWait(e)) {
          throw e;
        }
        session.execute("ROLLBACK TO takeover");
        load();
      }
    }
  }

  private static StartOverException startingOver(Exception cause) {
    LOG.info("a large transaction is written again, in order: {}", Retry.reason(cause));
    return new StartOverException("its rows could not be taken over");
  }

  private void tryToTakeOver(Takeover plan, Map<Generation.Id, TargetTable> filled)
      throws SQLException {
    Generations generations = new Generations(session);
    List<String> early = generations.removeEarlyColumns(plan.written());
    plan.run(
        schema,
        new Takeover.Server<SQLException>() {
          @Override
          public SiteSchema make(List<StagedChanges.Barrier> barriers) throws SQLException {
            return LeaderSchemaChanges.this.make(barriers);
          }

          @Override
          public void takeOver(Generation it) throws SQLException {
            pastReaders(
                () -> migrator.takeOver(it.table().id(), filled.get(it.id()), eviction.isDue()));
          }

          @Override
          public void abandon(Generation it) throws SQLException {
            generations.abandon(filled.get(it.id()));
          }
        });
    if (!generations.hasColumns(early)) {
      throw new StartOverException("a column has not been added as its rows have it");
    }
  }

  private List<QuarantinedRelation> quarantined() throws SQLException {
    return migrator.quarantined().isEmpty()
        ? List.of()
        : new LastWholeRows(session)
            .quarantined().stream().filter(QuarantinedRelation::isInForce).toList();
  }

  private static Set<Integer> idsOf(List<QuarantinedRelation> relations) {
    return relations.stream().map(QuarantinedRelation::id).collect(Collectors.toSet());
  }

  @Override
  public boolean needsCommit() {
    return !migrator.relabelled().isEmpty() || migrator.touchedRelations() >= mostRelations;
  }

  @Override
  public void queueRecords(Pipeline pipeline) throws SQLException {
    migrator.queueRecords(pipeline);
  }

  @Override
  public void beforeCommit(Lsn end) throws SQLException {
    pastReaders(() -> definitions.followCommit(session, end, mostDefinitions));
  }

  private void pastReaders(Work work) throws SQLException {
    Scope evicting = eviction.clearWayFor(session);
    try (evicting) {
      work.run();
    } catch (SQLException e) {
      if (Database.isLockWait(e)) {
        eviction.blocked();
      }
      throw e;
    }
  }

  @Override
  public void committed() {
    definitions.burst().noteChange();
    definitions.committed();
    migrator.committed();
    labels.forget();
    committedQuarantine = idsOf(migrator.quarantined());
    eviction.succeeded();
    currentChange = Optional.empty();
  }

  @Override
  public TargetTable target(int table, boolean isNext) {
    return (isNext ? nextTargets : targets).getOrDefault(table, NO_TABLE);
  }

  @Override
  public void quarantine(int table, Lsn from, String error) throws SQLException {
    if (!session.queryBoolean("SELECT tidemark_data.suspend_users_indexes(?)", table)) {
      migrator.quarantine(table, from, error);
    }
  }

  @Override
  public Optional<String> currentChange() {
    return currentChange;
  }
}
