package tidemark.lab.workload;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tidemark.lab.workload.Rate.Phase;
import tidemark.lab.workload.Rate.Shape;
import tidemark.lab.workload.TableSpec.Column;
import tidemark.lab.workload.TableSpec.ColumnType;
import tidemark.lab.workload.TableSpec.Keys;
import tidemark.node.base.config.TomlSection;

/** The keys of a workload file, their defaults, and what makes sense together. */
final class WorkloadFile {
  private static final String NAME = "[a-z_][a-z0-9_]{0,50}";
  private static final Pattern COLUMN =
      Pattern.compile("(" + NAME + ") (bigint|integer|text|timestamptz)(?: (\\d{1,6}))?");
  private static final int MAX_BATCHES = 100;

  private WorkloadFile() {}

  static Workload parse(String origin, String toml) {
    WorkloadValues file =
        new WorkloadValues(TomlSection.parse(origin, toml, "docs/internals/workloads.md"));
    List<TableSpec> tables = tables(file);
    Workload workload =
        new Workload(
            file.integer("seed", 1),
            rate(file.section("rate")),
            transactions(file.section("transactions")),
            tables,
            file.sections("batch").stream().map(batch -> batch(batch, tables)).toList(),
            readers(file.section("readers")));
    file.require("batch", workload.batches().size() <= MAX_BATCHES, "given at most 100 times");
    file.section().finish();
    return workload;
  }

  private static Rate rate(WorkloadValues rate) {
    List<Phase> phases = rate.sections("phase").stream().map(WorkloadFile::phase).toList();
    boolean repeat = rate.flag("repeat", false);
    boolean busy = phases.stream().anyMatch(phase -> phase.level() + phase.peak() > 0);
    rate.require("repeat", !repeat || busy, "false unless some phase has transactions");
    return new Rate(rate.positive("per-second", 1000), rate.flag("even", false), phases, repeat);
  }

  private static Phase phase(WorkloadValues phase) {
    Shape shape = phase.choice("shape", Shape.STEADY);
    double seconds = phase.positive("seconds", 0);
    double level = shape == Shape.SILENCE ? 0 : phase.number("level", 1);
    return switch (shape) {
      case STEADY, SILENCE -> new Phase(shape, seconds, level, level, seconds, 0);
      case RAMP -> new Phase(shape, seconds, level, phase.number("to", 1), seconds, 0);
      case WAVE, BURST ->
          new Phase(
              shape,
              seconds,
              level,
              phase.number("peak", 2),
              phase.positive("period", seconds),
              shape == Shape.BURST ? phase.positive("width", 1) : 0);
    };
  }

  private static Transactions transactions(WorkloadValues shape) {
    NumberRange rows = shape.span("rows", new NumberRange(1, 1));
    shape.require("rows", rows.min() >= 1 && rows.max() <= 100_000, "from 1 to 100,000");
    NumberRange tables = shape.span("tables", new NumberRange(0, 0));
    shape.require("tables", tables.min() >= 1 || tables.max() == 0, "at least 1");
    double aborts = shape.share("aborts", 0);
    return new Transactions(rows, tables, shape.share("repeated-keys", 0), aborts);
  }

  private static List<TableSpec> tables(WorkloadValues file) {
    List<TableSpec> tables = new ArrayList<>();
    Set<String> names = new HashSet<>();
    for (WorkloadValues table : file.sections("table")) {
      String name = table.text("name", "");
      table.require("name", name.matches(NAME), "a short name in lower case");
      double weight = table.number("weight", 1);
      List<String> key = table.texts("key", List.of("id"));
      boolean named = key.stream().allMatch(column -> column.matches(NAME));
      table.require("key", named && key.size() <= 2, "one or two column names");
      List<Column> columns = columns(table, key);
      List<String> indexes = table.texts("indexes", List.of());
      OperationMix mix = mix(table, new OperationMix(1, 0, 0));
      Keys keys = keys(table);
      long copies = table.count("copies", 1);
      table.require("copies", copies >= 1 && copies <= 10_000, "from 1 to 10,000");
      for (int copy = 1; copy <= Math.min(copies, 10_000); copy++) {
        String own = copies == 1 ? name : name + "_" + copy;
        table.require("name", names.add(own), "different for each table");
        tables.add(new TableSpec(own, weight, key, columns, indexes, mix, keys));
      }
    }
    boolean written = tables.stream().anyMatch(table -> table.weight() > 0);
    file.require("table", written, "given at least once with a weight above zero");
    return List.copyOf(tables);
  }

  private static List<Column> columns(WorkloadValues table, List<String> key) {
    NumberRange width = table.span("width", new NumberRange(32, 32));
    table.require("width", width.max() < 1_000_000, "under a million");
    List<Column> columns = new ArrayList<>();
    Set<String> names = new HashSet<>(key);
    for (String text : table.texts("columns", List.of("value bigint", "payload text"))) {
      Matcher column = COLUMN.matcher(text);
      String form = "like \"name bigint\" (or integer, timestamptz, text, text 12), not " + text;
      if (table.require("columns", column.matches(), form)) {
        table.require("columns", names.add(column.group(1)), "named differently");
        ColumnType type = ColumnType.valueOf(column.group(2).toUpperCase(Locale.ROOT));
        int own = column.group(3) == null ? -1 : Integer.parseInt(column.group(3));
        columns.add(new Column(column.group(1), type, own < 0 ? width : new NumberRange(own, own)));
      }
    }
    boolean summable = columns.stream().anyMatch(column -> column.type() == ColumnType.BIGINT);
    table.require("columns", summable, "a list with a bigint in it, for checksums");
    return List.copyOf(columns);
  }

  private static Keys keys(WorkloadValues table) {
    long expiring = table.count("expiring", 0);
    long reuseAfter = table.count("reuse-after", 0);
    table.require(
        "reuse-after", reuseAfter == 0 || reuseAfter >= expiring, "at least \"expiring\"");
    double skew = table.number("skew", 0);
    table.require("skew", skew <= 5, "at most 5");
    return new Keys(
        table.count("preloaded", 0),
        expiring,
        reuseAfter,
        skew,
        Math.max(1, table.count("hot-keys", 1)),
        table.share("hot-share", 0),
        table.number("drift", 0),
        table.share("recency", 0),
        Math.max(1, table.count("recent-keys", 1000)));
  }

  private static OperationMix mix(WorkloadValues owner, OperationMix otherwise) {
    WorkloadValues mix = owner.section("mix");
    double insert = mix.number("insert", 0);
    double update = mix.number("update", 0);
    double delete = mix.number("delete", 0);
    double all = insert + update + delete;
    return mix.empty() || !owner.require("mix", all > 0, "above zero for something")
        ? otherwise
        : new OperationMix(insert / all, update / all, delete / all);
  }

  private static Batch batch(WorkloadValues batch, List<TableSpec> tables) {
    String table = batch.text("table", "");
    batch.require("table", tables.stream().anyMatch(t -> t.name().equals(table)), "a table's name");
    long rows = batch.count("rows", 0);
    batch.require("rows", rows > 0, "above zero");
    long sharedRows = batch.count("shared-rows", 0);
    batch.require("shared-rows", sharedRows <= rows, "at most \"rows\"");
    String shared = batch.text("shared-table", table);
    boolean usable =
        tables.stream()
            .anyMatch(
                t -> t.name().equals(shared) && (sharedRows == 0 || t.keys().preloaded() > 0));
    batch.require("shared-table", usable, "the name of a table with preloaded keys");
    return new Batch(
        table,
        shared,
        rows,
        sharedRows,
        batch.count("rolled-back-rows", 0),
        mix(batch, new OperationMix(0.4, 0.5, 0.1)),
        (int) batch.count("channels", 0),
        batch.number("at", 0),
        batch.number("open", 0),
        batch.choice("outcome", Batch.Outcome.COMMIT));
  }

  private static Readers readers(WorkloadValues readers) {
    Readers usual = Readers.DEFAULT;
    WorkloadValues mix = readers.section("mix");
    Map<ReadKind, Double> weights = new EnumMap<>(ReadKind.class);
    for (ReadKind kind : ReadKind.values()) {
      String key = kind.name().toLowerCase(Locale.ROOT).replace('_', '-');
      weights.put(kind, mix.number(key, mix.empty() ? usual.weight(kind) : 0));
    }
    return new Readers(
        (int) readers.count("connections", usual.connections()),
        readers.positive("per-second", usual.perSecond()),
        weights,
        readers.share("repeatable-read", usual.repeatableRead()),
        readers.share("scan-time", usual.scanTime()));
  }
}
