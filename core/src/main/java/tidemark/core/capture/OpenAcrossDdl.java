package tidemark.core.capture;

import java.util.Optional;
import tidemark.core.ddl.QuickVersions;

/**
 * Tells whether a transaction may still commit that was open while the catalogs changed. A
 * walsender prints its values of the user's types as its caches decide, so its digest may not come
 * out again.
 */
public final class OpenAcrossDdl {
  /**
   * The source's transactions at some moment.
   *
   * @param nextXid no transaction had this id yet
   */
  public record Running(long oldest, long nextXid) {}

  private Optional<QuickVersions> latest = Optional.empty();
  private long awaitedXid;
  private boolean haveEnded;

  /** Whether all that were open before the catalogs got these versions are known to have ended. */
  public boolean haveEndedAt(QuickVersions versions) {
    return haveEnded && latest.equals(Optional.of(versions));
  }

  /** Takes what was running after the catalogs had these versions. */
  public void observe(QuickVersions versions, Running running) {
    if (!latest.equals(Optional.of(versions))) {
      latest = Optional.of(versions);
      awaitedXid = running.nextXid();
    }
    haveEnded = running.oldest() >= awaitedXid;
  }
}
