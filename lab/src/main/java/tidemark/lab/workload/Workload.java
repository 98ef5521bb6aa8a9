package tidemark.lab.workload;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import tidemark.node.base.config.ConfigException;

/** Everything that decides the generator's log, and who reads the replica meanwhile. */
public record Workload(
    long seed,
    Rate rate,
    Transactions transactions,
    List<TableSpec> tables,
    List<Batch> batches,
    Readers readers) {

  public static final List<String> BUILT_IN =
      List.of(
          "bank", "bank-uniform", "quiet", "batch", "batch-trials", "bank-day", "churn", "core");

  /** Reads a built-in workload by its name, or else a file. */
  public static Workload load(String nameOrFile) {
    if (nameOrFile.equals("core")) {
      return core(CoreSchema.USUAL_TABLES);
    }
    try (InputStream text =
        BUILT_IN.contains(nameOrFile)
            ? Workload.class.getResourceAsStream("/tidemark/lab/workloads/" + nameOrFile + ".toml")
            : Files.newInputStream(Path.of(nameOrFile))) {
      return parse(nameOrFile, new String(text.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new ConfigException(
          "cannot read workload " + nameOrFile,
          e.toString(),
          "Name a file, or one of: " + String.join(", ", BUILT_IN) + ".");
    }
  }

  /** The built-in {@code core}, on this many tables. */
  public static Workload core(int tables) {
    return GeneratedCore.of(CoreSchema.of(tables, 1, CoreSchema.USUAL_RATE, 1, Optional.empty()));
  }

  /** Reads TOML, and reports all that is wrong with it at once. {@code origin} names it there. */
  public static Workload parse(String origin, String toml) {
    return WorkloadFile.parse(origin, toml);
  }

  public Workload withSeed(long other) {
    return new Workload(other, rate, transactions, tables, batches, readers);
  }

  /** With another base rate, in transactions a second. */
  public Workload withRate(double perSecond) {
    requirePositive("rate", perSecond);
    Rate other = new Rate(perSecond, rate.even(), rate.phases(), rate.repeat());
    return new Workload(seed, other, transactions, tables, batches, readers);
  }

  /** With this many times the preloaded keys and the rows of batches. */
  public Workload withSize(double factor) {
    requirePositive("size", factor);
    return new Workload(
        seed,
        rate,
        transactions,
        tables.stream().map(table -> table.sized(factor)).toList(),
        batches.stream().map(batch -> batch.scaled(factor, 1)).toList(),
        readers);
  }

  /** With phases, and the start and open time of batches, this many times as long. */
  public Workload withTime(double factor) {
    requirePositive("time", factor);
    List<Rate.Phase> phases = rate.phases().stream().map(each -> each.stretched(factor)).toList();
    return new Workload(
        seed,
        new Rate(rate.perSecond(), rate.even(), phases, rate.repeat()),
        transactions.stretched(factor),
        tables,
        batches.stream().map(batch -> batch.scaled(1, factor)).toList(),
        readers);
  }

  /**
   * The entries of {@code [plan]} that put each batch on its channels. One channel is always left
   * for the other tables, if there are two.
   */
  public Map<String, String> plan(int channels) {
    Map<String, Integer> widths = new TreeMap<>();
    for (Batch batch : batches) {
      if (batch.channels() > 0) {
        int width = Math.min(batch.channels(), Math.max(1, channels - 1));
        widths.merge(batch.table(), width, Math::max);
        widths.merge(batch.sharedTable(), width, Math::max);
      }
    }
    Map<String, String> plan = new TreeMap<>();
    widths.forEach((table, width) -> plan.put("public." + table, "0-" + (width - 1)));
    return plan;
  }

  /** Keeps a positive number from being scaled to zero. */
  static long scale(long count, double factor) {
    return count == 0 ? 0 : Math.max(1, Math.round(count * factor));
  }

  private static void requirePositive(String what, double value) {
    if (!(value > 0)) {
      throw new ConfigException(
          "the " + what + " must be above zero", "The value is " + value + ".", "");
    }
  }
}
