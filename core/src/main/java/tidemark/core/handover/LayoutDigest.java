package tidemark.core.handover;

import tidemark.core.log.Lsn;

/**
 * What the tables' layouts were at one LSN. If the present layouts have the same digest, they were
 * right at that LSN too, and a physical decoder can start there without scanning the later WAL for
 * schema changes first. It is written as JSON.
 *
 * @param sha256 of the slot's name and of every catalog value that the layouts are made from
 */
public record LayoutDigest(long lsn, String sha256) {
  /**
   * Whether a decoder may rely on this.
   *
   * @param readFrom where it starts reading: it must see every commit after this digest's LSN
   * @param delivered where it is to take over
   */
  public boolean matches(String presentSha256, Lsn readFrom, Lsn delivered) {
    return sha256.equals(presentSha256) && at().covers(readFrom) && delivered.covers(at());
  }

  public Lsn at() {
    return new Lsn(lsn);
  }
}
