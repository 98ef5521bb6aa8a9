package tidemark.lab.bench;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Option;
import tidemark.lab.checker.ReaderPool;
import tidemark.lab.workload.Readers;

/** The options that give the lag phase {@link BackgroundActivity}. */
final class BackgroundOptions {
  private static final List<Integer> NOBODY = List.of(0, 0, 0);
  private static final List<Integer> BANK_READERS = List.of(180, 18, 2);
  private static final double READS_A_SECOND_FOR_EACH = 2;

  @Option(
      names = "--readers",
      split = ",",
      paramLabel = "N,N,N",
      hideParamSyntax = true,
      description =
          "Connections that look rows up, that add up and join, and that hold a snapshot, such as"
              + " 180,18,2. From the generator, each read is timed against plain tables.")
  List<Integer> readers = List.of();

  @Option(
      names = "--reports",
      paramLabel = "N",
      description =
          "With PostgreSQL: connections that scan all accounts over and over in one snapshot, on each peer too.")
  int reports;

  @Option(
      names = "--pin",
      description = "On Tidemark, those pin their LSN instead of holding a snapshot.")
  boolean pin;

  @Option(
      names = "--hold",
      paramLabel = "N",
      description = "Seconds for which those snapshots are held (default: 600).")
  int hold = 600;

  @Option(
      names = "--stall",
      paramLabel = "N",
      description = "Stop one channel for N seconds, two thirds of the way through the lag phase.")
  Optional<Integer> stall = Optional.empty();

  @Option(
      names = "--day",
      description = "The bank day: half an hour with the batch, 200 readers and a stall.")
  boolean day;

  boolean isWellFormed() {
    return (readers.isEmpty() || readers.size() == 3)
        && readers.stream().allMatch(count -> count >= 0)
        && stall.orElse(0) >= 0
        && reports >= 0;
  }

  /** With PostgreSQL, the readers that hold a snapshot are reports too. */
  HeavyReports.Plan reports(boolean fromPostgres) {
    int connections = reports + (fromPostgres ? counts().get(2) : 0);
    return new HeavyReports.Plan(connections, Duration.ofSeconds(hold), pin);
  }

  /** With PostgreSQL, the other readers join the checker's. */
  Readers addedTo(Readers usual) {
    int more = counts().get(0) + counts().get(1);
    return usual.paced(
        usual.connections() + more, usual.perSecond() + more * READS_A_SECOND_FOR_EACH);
  }

  private List<Integer> counts() {
    return !readers.isEmpty() ? readers : day ? BANK_READERS : NOBODY;
  }

  Optional<BackgroundActivity.Plan> plan() {
    if (readers.isEmpty() && stall.isEmpty() && !day) {
      return Optional.empty();
    }
    List<Integer> counts = counts();
    return Optional.of(
        new BackgroundActivity.Plan(
            new ReaderPool.Size(
                counts.get(0), counts.get(1), counts.get(2), Duration.ofSeconds(hold), pin),
            Duration.ofSeconds(stall.orElse(day ? 10 : 0))));
  }
}
