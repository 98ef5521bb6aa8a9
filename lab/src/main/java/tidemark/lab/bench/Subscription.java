package tidemark.lab.bench;

import java.time.Duration;
import java.util.Map;
import tidemark.core.ProblemException;
import tidemark.lab.bank.Bank;
import tidemark.lab.rig.Database;
import tidemark.lab.rig.Usage;
import tidemark.lab.rig.Wait;

/**
 * One native subscription to the bank, set up for speed: binary transfer, and commits that do not
 * wait for fsync, which is safe because the source keeps its log until they are flushed.
 */
final class Subscription implements Replicator {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /**
   * Lets the same probe time both replicators. The origin moves just before its commit is visible
   * and belongs to no snapshot, so this flatters the subscription a little and cannot judge reads.
   */
  private static final String LSN_FUNCTION =
      """
      CREATE FUNCTION tidemark.consistent_lsn() RETURNS pg_lsn LANGUAGE plpgsql STABLE AS $$
      BEGIN
        RETURN (SELECT coalesce(max(remote_lsn), '0/0') FROM pg_replication_origin_status);
      END $$""";

  private final Database source;
  private final Database replica;

  private Subscription(Database source, Database replica) {
    this.source = source;
    this.replica = replica;
  }

  /** The bank must not have made a transfer yet. */
  static Subscription start(Database source, Database replica, int accounts) {
    Bank.createTables(replica, accounts);
    source.execute("CREATE PUBLICATION native FOR TABLE accounts, postings, holds");
    replica.execute(
        "CREATE SCHEMA tidemark",
        LSN_FUNCTION,
        "CREATE SUBSCRIPTION native CONNECTION '%s' PUBLICATION native".formatted(source.uri())
            + " WITH (copy_data = false, binary = true, synchronous_commit = off)");
    Subscription subscription = new Subscription(source, replica);
    subscription.awaitSlot("active");
    return subscription;
  }

  @Override
  public void stopCapture() {
    replica.execute("ALTER SUBSCRIPTION native DISABLE");
    awaitSlot("NOT active");
  }

  @Override
  public void startCapture() {
    replica.execute("ALTER SUBSCRIPTION native ENABLE");
  }

  @Override
  public void requireHealthy() {
    if (!replica.value("SELECT apply_error_count FROM pg_stat_subscription_stats").equals("0")) {
      throw new ProblemException("the native subscription has failed to apply", "", "");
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
  public Map<String, Usage> usageByRole() {
    return Map.of();
  }

  /** It goes with its servers. */
  @Override
  public void close() {}

  private void awaitSlot(String condition) {
    await(
        source,
        "SELECT %s FROM pg_replication_slots WHERE slot_name = 'native'".formatted(condition));
  }

  private static void await(Database database, String query) {
    if (!Wait.until(PATIENCE, () -> database.value(query).equals("t"))) {
      throw new ProblemException("the native subscription is stuck", "Never true: " + query, "");
    }
  }
}
