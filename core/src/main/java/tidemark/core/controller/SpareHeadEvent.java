package tidemark.core.controller;

import java.util.List;
import tidemark.core.quarantine.QuarantinedRelation;

/**
 * From the gate's standing session with a head of a site that has several. It is opened, and
 * reopened, unasked.
 */
public sealed interface SpareHeadEvent extends Event {
  String site();

  int head();

  record Connected(String site, int head) implements SpareHeadEvent {}

  /**
   * Answers {@link MaintainSpareHead}.
   *
   * @param hasTarget whether the head now has the catalog that was asked for
   * @param quarantined the relations that it could not create
   */
  record Maintained(String site, int head, boolean hasTarget, List<QuarantinedRelation> quarantined)
      implements SpareHeadEvent {}

  /** The session has failed, or could not be opened. */
  record Failed(String site, int head, String reason) implements SpareHeadEvent {}
}
