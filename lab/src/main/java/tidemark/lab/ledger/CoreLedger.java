package tidemark.lab.ledger;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.stream.IntStream;
import tidemark.lab.checker.ReadOracle;
import tidemark.lab.driver.DrivenSource;
import tidemark.lab.driver.Pace;
import tidemark.lab.rig.Database;
import tidemark.lab.workload.CoreSchema;

/** The workload {@code core} on a PostgreSQL source. */
public final class CoreLedger extends DrivenSource {
  private final Traffic traffic;
  private final CoreReadOracle oracle;
  private final Administrator administrator;

  private CoreLedger(Database source, Pace pace, EntryScript script, CoreReadOracle oracle) {
    super(
        source,
        pace,
        script,
        script
            .traffic()
            .schema()
            .batch()
            .map(spec -> new NightlyBatch(script.traffic(), spec))
            .stream()
            .toList(),
        "journal (number), operations (number)",
        oracle);
    this.traffic = script.traffic();
    this.administrator = script.administrator();
    this.oracle = oracle;
  }

  /** Creates the tables in an empty database. The load is not started. */
  public static CoreLedger open(Database source, CoreSchema schema, long seed, Pace pace) {
    Traffic traffic = new Traffic(schema, seed);
    CoreDatabase.createSource(source, tables(traffic));
    CoreReadOracle oracle = new CoreReadOracle(source, traffic, tables(traffic));
    Administrator administrator =
        new Administrator(source, new SchemaChanges(traffic), oracle::firstUncommitted);
    CoreLedger ledger =
        new CoreLedger(source, pace, new EntryScript(traffic, administrator), oracle);
    administrator.start();
    return ledger;
  }

  static List<TableSql> tables(Traffic traffic) {
    return traffic.schema().tables().stream().map(table -> new TableSql(traffic, table)).toList();
  }

  @Override
  protected void awaitConsequences() {
    administrator.awaitAllDue(oracle::schemaChanges);
  }

  @Override
  public void prepareSubscriber(Database replica) {
    CoreDatabase.createSubscriber(replica, tables(traffic));
  }

  /** Several share out the tables, each with its schema changes. */
  @Override
  public List<String> publications(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            share ->
                traffic.schema().tables().stream()
                    .filter(table -> table.index() % count == share)
                    .map(table -> table.name() + ", ")
                    .collect(
                        joining(
                            "",
                            "",
                            "operations WHERE (table_index %% %d = %d)".formatted(count, share))))
        .toList();
  }

  @Override
  public ReadOracle oracle() {
    return oracle;
  }

  @Override
  public ReadOracle truthWithoutLsn() {
    return new WholenessOracle(traffic, new SlicePicker(traffic), oracle);
  }

  @Override
  public void close() {
    administrator.close();
    super.close();
  }
}
