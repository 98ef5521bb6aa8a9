package tidemark.core.keeper;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import tidemark.core.log.Lsn;

/**
 * What the source's commits wait for, as a keeper last saw it.
 *
 * @param names the value of {@code synchronous_standby_names}
 * @param exempt those whose {@code synchronous_commit} waits for no standby, such as "role batch
 *     (OID 16384)"
 * @param unvouched the sessions of which the keeper cannot say that
 * @param since where the source's WAL ended when the keeper first saw these values. Commits below
 *     may have been acknowledged under others. {@link Lsn#MAX} while that server may have other WAL
 *     than the keeper.
 * @param changed whether it had seen other values before
 * @param lifted the {@link #lasting} exemptions that it has seen end, oldest first
 */
public record CommitRule(
    String names,
    List<String> exempt,
    UnvouchedSessions unvouched,
    Lsn since,
    boolean changed,
    List<Lifted> lifted) {
  public static final CommitRule UNKNOWN = seen("", List.of(), Lsn.ZERO);

  private static final String DATABASE = "the database";
  private static final String ROLE = "role ";
  private static final String SESSION = "session ";
  private static final int MOST_LIFTED = 4096;

  /** An exemption that had ended when the source's WAL was {@code at} there. */
  public record Lifted(String exemption, Lsn at) {}

  /** What one look at the source shows. */
  public static CommitRule seen(String names, List<String> exempt, Lsn at) {
    return new CommitRule(names, exempt, UnvouchedSessions.NONE, at, false, List.of());
  }

  public CommitRule with(UnvouchedSessions sessions) {
    return new CommitRule(names, exempt, sessions, since, changed, lifted);
  }

  /** A session in the source's database, with the OID of its role, whose name may have changed. */
  public record Login(int pid, long role) {}

  /**
   * A session keeps the setting that its role or database had when it logged in. So those that are
   * there when such a setting goes are exempt until they end.
   */
  public CommitRule withSessionsOf(CommitRule former, List<Login> logins) {
    List<String> all = new ArrayList<>(exempt);
    for (Login login : logins) {
      String session = SESSION + login.pid();
      if (former.exempt.contains(session) || (former.exempts(login) && !exempts(login))) {
        all.add(session);
      }
    }
    return seen(names, List.copyOf(all), since).with(unvouched);
  }

  private boolean exempts(Login login) {
    String role = " (OID " + login.role() + ")";
    return exempt.contains(DATABASE) || exempt.stream().anyMatch(it -> it.endsWith(role));
  }

  /**
   * The exemptions that sessions keep. Nothing on the source shows that once the setting is gone,
   * so a later look by a keeper that never saw it proves nothing.
   */
  List<String> lasting() {
    return exempt.stream()
        .filter(it -> it.equals(DATABASE) || it.startsWith(ROLE) || it.startsWith(SESSION))
        .toList();
  }

  /** For a keeper that begins anew. */
  CommitRule forgotten() {
    return seen("", lasting(), Lsn.ZERO).with(unvouched);
  }

  /**
   * The rule after a new look, which is this one if nothing has changed.
   *
   * @param isFollowed whether that server is known to continue the kept WAL
   */
  CommitRule then(CommitRule seen, boolean isFollowed) {
    boolean isUnplaced = since.equals(Lsn.MAX);
    // A count that a crash has cleared is no news.
    CommitRule known =
        seen.unvouched.changes() == 0 ? with(new UnvouchedSessions(0, unvouched.pids())) : this;
    if (equals(UNKNOWN.with(new UnvouchedSessions(unvouched.changes(), List.of())))) {
      return seen;
    } else if (known.saysTheSame(seen) && !isUnplaced) {
      return known;
    }
    Lsn placed = isUnplaced ? seen.since : seen.since.max(since);
    return new CommitRule(
        seen.names,
        seen.exempt,
        seen.unvouched,
        isFollowed ? placed : Lsn.MAX,
        true,
        liftedBy(seen));
  }

  private List<Lifted> liftedBy(CommitRule seen) {
    List<Lifted> all = new ArrayList<>(lifted);
    lasting().forEach(exemption -> all.add(new Lifted(exemption, seen.since)));
    Set<String> present = Set.copyOf(seen.exempt);
    all.removeIf(it -> present.contains(it.exemption()));
    return List.copyOf(all.subList(Math.max(0, all.size() - MOST_LIFTED), all.size()));
  }

  boolean saysTheSame(CommitRule other) {
    return names.equals(other.names)
        && exempt.equals(other.exempt)
        && unvouched.equals(other.unvouched);
  }
}
