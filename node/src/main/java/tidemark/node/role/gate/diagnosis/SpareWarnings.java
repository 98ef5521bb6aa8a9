package tidemark.node.role.gate.diagnosis;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import tidemark.core.controller.ClusterSnapshot;
import tidemark.core.log.Lsn;
import tidemark.core.quarantine.QuarantinedRelation;
import tidemark.node.base.config.Site;

/**
 * Warns of spare heads and copies that could not take over, or would refuse some tables if they
 * did.
 */
final class SpareWarnings {
  private SpareWarnings() {}

  static List<String> of(Site configured, ClusterSnapshot.Site site) {
    List<String> warnings = new ArrayList<>();
    for (ClusterSnapshot.SpareHead spare : site.heads().spares()) {
      String head = "the spare head " + configured.heads().get(spare.head());
      if (spare.failure().isEmpty()) {
        closedBy(head, spare.quarantined(), site).ifPresent(warnings::add);
      } else {
        warnings.add(head + " cannot take over: " + spare.failure());
      }
    }
    for (ClusterSnapshot.Copy copy : site.copies()) {
      if (!site.reads(copy)) {
        String spare = "the spare copy " + copy.spec().name();
        closedBy(spare, copy.quarantined(), site).ifPresent(warnings::add);
        if (copy.failure().isEmpty() && site.heads().unreached().contains(copy.spec().name())) {
          warnings.add(spare + " cannot take over: the head gets no answer from it");
        }
      }
    }
    return site.promoted() ? List.of() : warnings;
  }

  private static Optional<String> closedBy(
      String server, List<QuarantinedRelation> quarantined, ClusterSnapshot.Site site) {
    List<QuarantinedRelation> inForce =
        quarantined.stream().filter(QuarantinedRelation::isInForce).toList();
    return inForce.stream()
        .findFirst()
        .map(
            first ->
                "%s has closed %s%s: %s"
                    .formatted(
                        server,
                        site.catalogs().at(Lsn.MAX).catalog().nameOf(first.id()),
                        inForce.size() > 1 ? " and " + (inForce.size() - 1) + " more" : "",
                        first.error()));
  }
}
