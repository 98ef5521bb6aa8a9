package tidemark.node.io.replica;

/** Any role can take any advisory lock, so one counts only by who holds it. */
public final class AdvisoryLocks {
  private static final String HELD =
      "EXISTS (SELECT FROM pg_locks l JOIN pg_stat_activity a USING (pid) WHERE locktype = 'advisory'"
          + " AND granted AND database = datid AND datname = current_database() AND %s)";

  private AdvisoryLocks() {}

  /** A condition: a role that could install Tidemark has the lock of this {@code int8} key. */
  public static String heldByInstaller(String key) {
    return HELD.formatted(
        "objsubid = 1 AND (classid::int8 << 32 | objid::int8) = %s AND has_database_privilege(usesysid, datid, 'CREATE')"
            .formatted(key));
  }

  /** A condition: a role that can reach the storage has a lock with this first of two keys. */
  public static String heldByStorageUser(int firstKey) {
    return HELD.formatted(
        "objsubid = 2 AND classid = %d AND has_schema_privilege(usesysid, 'tidemark_data', 'USAGE')"
            .formatted(firstKey));
  }
}
