package tidemark.lab.ledger;

import static tidemark.lab.workload.CoreSchema.ACCOUNTS;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tidemark.core.ProblemException;
import tidemark.core.log.Lsn;
import tidemark.lab.checker.Read;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.driver.CommitOrder;
import tidemark.lab.driver.PendingVerdicts;
import tidemark.lab.rig.Database;
import tidemark.lab.workload.CoreTable;
import tidemark.lab.workload.ReadKind;

/** Verifies reads by the {@link CoreModel}, as soon as the WAL has been read up to their LSN. */
final class CoreReadOracle implements ReadOracle, CommitOrder {
  private static final String WHOLE_TABLE =
      "SELECT count(*) || ' rows, hash ' || coalesce(sum(hashtextextended(each_row::text, 0)), 0) FROM %s each_row";

  private final Database source;
  private final Traffic traffic;
  private final List<TableSql> tables;
  private final SchemaChanges schemaChanges;
  private final SlicePicker slices;
  private final CoreModel model;
  private final PendingVerdicts verdicts = new PendingVerdicts();
  private final BitSet committed = new BitSet();
  private final List<Lsn> schemaChangeCommits = new CopyOnWriteArrayList<>();
  private volatile int firstUncommitted = 1;

  CoreReadOracle(Database source, Traffic traffic, List<TableSql> tables) {
    this.source = source;
    this.traffic = traffic;
    this.tables = tables;
    schemaChanges = new SchemaChanges(traffic);
    slices = new SlicePicker(traffic);
    model = new CoreModel(traffic);
  }

  @Override
  public synchronized void committed(long lsn, List<Integer> numbers) {
    for (int number : numbers) {
      model.committed(lsn, number);
      if (number > 0) {
        committed.set(number);
        firstUncommitted = committed.nextClearBit(firstUncommitted);
      } else if (number != NightlyBatch.NUMBER) {
        schemaChangeCommits.add(new Lsn(lsn));
      }
    }
    knownThrough(lsn);
  }

  @Override
  public synchronized void knownThrough(long lsn) {
    verdicts.knownThrough(lsn);
  }

  int firstUncommitted() {
    return firstUncommitted;
  }

  int schemaChanges() {
    return schemaChangeCommits.size();
  }

  synchronized int numberAt(Lsn lsn) {
    return model.numberAt(lsn.bits());
  }

  /** A scan leaves out the columns that follow from the id and the stamp, which cost far more. */
  @Override
  public Read choose(ReadKind kind, Lsn near, RandomGenerator random) {
    List<Slice> aimed = slices.aim(kind, numberAt(near), random);
    return new Read(
        aimed.stream().map(slice -> query(slice, kind != ReadKind.WHOLE_TABLE)).toList(),
        (lsn, answers) -> verdict(aimed, lsn, answers));
  }

  String query(Slice slice, boolean everyColumn) {
    return tables.get(slice.table().index()).digest(slice.firstId(), slice.lastId(), everyColumn);
  }

  /**
   * These are compared with the source itself, every byte of each row. The load must be at rest.
   */
  @Override
  public List<Read> everything() {
    return Stream.concat(
            traffic.schema().tables().stream().map(CoreTable::name), Stream.of("operations"))
        .map(WHOLE_TABLE::formatted)
        .map(
            query ->
                new Read(
                    List.of(query),
                    (lsn, answers) ->
                        CompletableFuture.completedFuture(
                            compareWithSource(query, answers.get(0)))))
        .toList();
  }

  @Override
  public String probe() {
    return tables.get(ACCOUNTS).probe();
  }

  @Override
  public List<String> tableProbes() {
    return tables.stream().map(TableSql::probe).toList();
  }

  /** A change counts from when it is due, since its commit may reach the replica before us. */
  @Override
  public List<String> probesOfChangingTables(Lsn lsn) {
    int step = schemaChangeCommits.size();
    while (step > 0 && !lsn.covers(schemaChangeCommits.get(step - 1))) {
      step--;
    }
    List<String> probes = new ArrayList<>();
    for (; schemaChanges.dueBefore(step) <= firstUncommitted; step++) {
      probes.add(tables.get(schemaChanges.table(step).index()).probe());
    }
    return probes.stream().distinct().toList();
  }

  private Optional<String> compareWithSource(String query, String answer) {
    try (Connection connection = source.connect();
        Statement sql = connection.createStatement()) {
      sql.execute("SET TimeZone = 'UTC'");
      try (ResultSet row = sql.executeQuery(query)) {
        row.next();
        return Optional.of(row.getString(1))
            .filter(right -> !right.equals(answer))
            .map(right -> "%s gave [%s] where the source has [%s]".formatted(query, answer, right));
      }
    } catch (SQLException e) {
      throw new ProblemException("cannot read the source", e.toString(), "");
    }
  }

  private synchronized CompletableFuture<Optional<String>> verdict(
      List<Slice> aimed, Lsn lsn, List<String> answers) {
    return verdicts.at(lsn, () -> compare(aimed, lsn, answers));
  }

  private Optional<String> compare(List<Slice> aimed, Lsn lsn, List<String> answers) {
    model.moveTo(lsn.bits());
    for (int i = 0; i < aimed.size(); i++) {
      Slice slice = aimed.get(i);
      String right = model.digest(slice.table(), slice.firstId(), slice.lastId()).text();
      if (!right.equals(answers.get(i))) {
        return Optional.of(
            "%s gave [%s] where the source had [%s]"
                .formatted(slice.describe(), answers.get(i), right));
      }
    }
    return Optional.empty();
  }
}
