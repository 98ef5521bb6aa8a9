package tidemark.lab.bench;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.List;
import java.util.Map;
import tidemark.lab.checker.CheckReport.Violation;
import tidemark.lab.checker.LagReport;
import tidemark.node.base.config.Layout;

/**
 * The bench's output, field for field as {@code --json} prints it; {@code docs/internals/bench.md}
 * says what each means.
 *
 * @param violations Tidemark's alone: some peers are expected to show torn reads
 * @param results by replicator, Tidemark first
 */
record BenchReport(
    int format, Setup setup, Machine machine, long violations, Map<String, Result> results) {

  static final int FORMAT = 1;

  /** Shards and copies are null, and left out of the JSON, if the replica is one server. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Setup(
      String source,
      String sourceNetwork,
      String workload,
      String keys,
      double size,
      long seed,
      int channels,
      String cluster,
      Layout layout,
      Map<String, String> settings,
      Integer shards,
      Integer copies,
      int postgres,
      Long batch,
      Integer width,
      Integer tables) {}

  record Machine(int cores, long memoryMb, String java, String fileSystem) {}

  /** A phase that was not run is null, and is left out of the JSON. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Result(
      Lag lag,
      Drain drain,
      Decode decode,
      CapturePhase.Report capture,
      Drain queued,
      Throughput source,
      Copy copy,
      long readsChecked,
      long readsRefused,
      long violations,
      List<Violation> violationDetails,
      Torn torn,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, WhereReport> where) {

    Result with(Torn counted) {
      return new Result(
          lag,
          drain,
          decode,
          capture,
          queued,
          source,
          copy,
          readsChecked,
          readsRefused,
          violations,
          violationDetails,
          counted,
          where);
    }
  }

  /**
   * How fast one process of the source decodes the drain's backlog when the output is discarded.
   */
  record Decode(double walsenderRowsPerSecond, double sqlRowsPerSecond) {}

  /** The most that the source commits, without the replicator and with it. */
  record Throughput(double aloneTxPerSecond, double attachedTxPerSecond, double share) {}

  /** For peers only: every read of Tidemark is compared with the source's exact state. */
  record Torn(long lookUps, long lookUpsTorn, long audits, long auditsTorn) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Lag(
      double seconds,
      double warmUpSeconds,
      double offeredTxPerSecond,
      double achievedTxPerSecond,
      double achievedRowsPerSecond,
      double p50Ms,
      double p99Ms,
      double p999Ms,
      double maxMs,
      @JsonInclude(JsonInclude.Include.NON_NULL) Double commitP99Ms,
      @JsonProperty("seconds_above_1s") double secondsAbove1s,
      boolean grows,
      long neverSeen,
      Map<String, Cost> roles,
      List<LagReport.Second> timeline,
      LargeBatch batch,
      Double followingAgainSeconds,
      HeavyReports.Report reports,
      @JsonUnwrapped BackgroundActivity.Report company) {}

  /**
   * @param queuedMs from its commit until the replicator had all of it on disk; null if it cannot
   *     tell
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record LargeBatch(double openSeconds, double p99WhileOpenMs, Double queuedMs) {}

  record Drain(
      long transactions,
      long rows,
      double seconds,
      double startSeconds,
      double txPerSecond,
      double rowsPerSecond,
      Map<String, Cost> roles) {}

  record Copy(long rows, double seconds, double rowsPerSecond, Map<String, Cost> roles) {}

  /**
   * @param cores CPU seconds for each second of the phase
   * @param peakMb the most that was resident up to the end of the phase
   */
  record Cost(double cores, long peakMb) {}
}
