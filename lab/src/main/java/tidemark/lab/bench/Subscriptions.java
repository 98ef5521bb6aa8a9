package tidemark.lab.bench;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import tidemark.core.ProblemException;
import tidemark.lab.driver.DrivenSource;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.ResourceUsage;
import tidemark.lab.rig.Wait;

/**
 * Native subscriptions to the bank, set up for speed: binary transfer, and commits that do not wait
 * for fsync, which is safe because the source keeps its WAL until they are flushed.
 */
final class Subscriptions implements Replicator {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int FILTERS = 4;

  /**
   * Lets the same probe time every replicator. The origin moves just before its commit is visible
   * and belongs to no snapshot, so this understates a subscription's lag a little and cannot be
   * used to verify reads.
   */
  private static final String LSN_FUNCTION =
      """
      CREATE FUNCTION tidemark.consistent_lsn() RETURNS pg_lsn LANGUAGE plpgsql STABLE AS $$
      BEGIN
        RETURN (%s);
      END $$""";

  private static final String ORIGIN =
      "SELECT coalesce(max(remote_lsn), '0/0') FROM pg_replication_origin_status";

  /**
   * A transfer that a filter leaves out does not move that origin; only a keepalive tells of it. A
   * worker that stops forgets its keepalives, and then this steps back.
   */
  private static final String SLOWEST =
      "SELECT min(greatest(remote_lsn, latest_end_lsn, '0/0')) FROM pg_stat_subscription"
          + " LEFT JOIN pg_replication_origin_status ON external_id = 'pg_' || subid";

  private final Database source;
  private final Database replica;
  private final List<String> names;

  private Subscriptions(Database source, Database replica, int count) {
    this.source = source;
    this.replica = replica;
    names = IntStream.range(0, count).mapToObj(i -> "native_" + i).toList();
  }

  /** One subscription, which keeps transactions atomic. The load must not have begun. */
  static Subscriptions one(DrivenSource source, Database replica) {
    source.prepareSubscriber(replica);
    return start(source.database(), replica, source.publications(1), ORIGIN);
  }

  /** Four subscriptions that share out the rows, and so commit a transaction in parts. */
  static Subscriptions filtered(DrivenSource source, Database replica) {
    source.prepareSubscriber(replica);
    return start(source.database(), replica, source.publications(FILTERS), SLOWEST);
  }

  private static Subscriptions start(
      Database source, Database replica, List<String> shares, String lsnQuery) {
    Subscriptions all = new Subscriptions(source, replica, shares.size());
    replica.execute("CREATE SCHEMA tidemark", LSN_FUNCTION.formatted(lsnQuery));
    for (int i = 0; i < shares.size(); i++) {
      String name = all.names.get(i);
      source.execute(
          "CREATE PUBLICATION %s FOR TABLE %s WITH (publish_via_partition_root)"
              .formatted(name, shares.get(i)));
      replica.execute(
          "CREATE SUBSCRIPTION %1$s CONNECTION '%2$s' PUBLICATION %1$s"
                  .formatted(name, source.uri())
              + " WITH (copy_data = false, binary = true, synchronous_commit = off)");
    }
    all.awaitSlots("active");
    return all;
  }

  @Override
  public void stopCapture() {
    alterAll("DISABLE");
    awaitSlots("NOT active");
  }

  @Override
  public void startCapture() {
    alterAll("ENABLE");
  }

  @Override
  public void requireHealthy() {
    String errors = "SELECT sum(apply_error_count) FROM pg_stat_subscription_stats";
    if (!replica.value(errors).equals("0")) {
      throw new ProblemException("a native subscription has failed to apply", "", "");
    }
  }

  @Override
  public void settle() {
    await(
        replica,
        "SELECT bool_and(backend_xid IS NULL)"
            + " FROM pg_stat_subscription JOIN pg_stat_activity USING (pid)");
  }

  @Override
  public Map<String, ResourceUsage> usageByRole() {
    return Map.of();
  }

  /** The subscriptions end with their servers. */
  @Override
  public void close() {}

  private void alterAll(String action) {
    replica.execute(
        names.stream()
            .map(name -> "ALTER SUBSCRIPTION " + name + " " + action)
            .toArray(String[]::new));
  }

  private void awaitSlots(String condition) {
    await(
        source,
        "SELECT bool_and(%s) FROM pg_replication_slots WHERE slot_name ~ '^native_'"
            .formatted(condition));
  }

  private static void await(Database database, String query) {
    if (!Wait.until(TIMEOUT, () -> database.value(query).equals("t"))) {
      throw new ProblemException("a native subscription is stuck", "Never true: " + query, "");
    }
  }
}
