package tidemark.core.wal.tuple;

/**
 * The physical decoder cannot be sure what {@code pgoutput} would send, and must leave this part of
 * the WAL to the source's walsender. The detail is shown to operators, so it never quotes the WAL.
 */
public final class UndecodableWalException extends RuntimeException {
  /** Why the decoder gave up. */
  public enum Reason {
    /** The server's version, platform, block size or encoding is not on the allow-list. */
    UNSUPPORTED_SERVER,
    /** A row belongs to a table whose access method or publication is not on the allow-list. */
    UNSUPPORTED_TABLE,
    /** A row has a value of a type for which there is no printer. */
    UNSUPPORTED_TYPE,
    /** A record has a form or a flag that is not on the allow-list. */
    UNSUPPORTED_RECORD,
    /** A page or a record has a wrong header, length or checksum. */
    MALFORMED_WAL,
    /** A row does not fit its table's layout, or a value does not fit its type. */
    MALFORMED_ROW,
    /** The catalogs are not known as they were at this position. */
    UNKNOWN_CATALOGS,
    /** A row or a transaction needs more memory than the decoder may use. */
    TOO_LARGE
  }

  private final Reason reason;

  public UndecodableWalException(Reason reason, String detail) {
    super(detail);
    this.reason = reason;
  }

  static UndecodableWalException malformed(String detail) {
    return new UndecodableWalException(Reason.MALFORMED_ROW, detail);
  }

  public Reason reason() {
    return reason;
  }

  public String detail() {
    return getMessage();
  }
}
