package tidemark.node.io.definitions;

/**
 * Numbers and records each change of the source's roles that one of capture's sessions finds. No
 * session waits while another reads.
 */
public final class RoleRecorder {
  /** Makes a set durable, where the gate can read it. */
  @FunctionalInterface
  public interface Keeper {
    void keep(RoleSet roles) throws Exception;
  }

  private final long queues;
  private final Keeper keeper;
  private volatile RoleSet latest;

  /**
   * Whether the record is known to have {@link #latest}, and no server a later set. At first it may
   * have come back with an old disk, which is also why versions follow the clock.
   */
  private boolean isRecorded;

  public RoleRecorder(long queues, RoleSet recorded, Keeper keeper) {
    this.queues = queues;
    this.keeper = keeper;
    latest = recorded;
  }

  public RoleSet latest() {
    return latest;
  }

  /** Returns once the record has the roles of a time since the call. */
  public void refresh(SourceRoles source) throws Exception {
    RoleSet before;
    do {
      before = latest;
    } while (!replace(before.version(), source.read(before.json())));
  }

  /** False if another set has been recorded meanwhile, which may be the later one. */
  private synchronized boolean replace(long before, String json) throws Exception {
    if (isRecorded && json.equals(latest.json())) {
      return true;
    } else if (before != latest.version()) {
      return false;
    }
    RoleSet next = new RoleSet(queues, Math.max(before + 1, System.currentTimeMillis()), json);
    isRecorded = false;
    keeper.keep(next);
    isRecorded = true;
    latest = next;
    return true;
  }
}
