package tidemark.node.io.queue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;

/**
 * Decides which bookie takes on a closed, under-replicated ledger: one that was created while a
 * bookie was down, or that has since lost a bookie.
 *
 * @param present the registered bookies, including those with a full disk
 */
public record LedgerRepairAssignment(
    int replicationFactor, Set<BookieId> present, Set<BookieId> writable) {
  /** Whether the ledger lists the bookie among those that hold it. */
  public static boolean lists(LedgerMetadata ledger, BookieId node) {
    return ledger.getAllEnsembles().values().stream().anyMatch(nodes -> nodes.contains(node));
  }

  /**
   * The bookie that is to take on a replica of the ledger, if it lacks one. Every bookie computes
   * the same answer, and ledgers are spread among them.
   */
  public Optional<BookieId> replacement(LedgerMetadata ledger) {
    if (ledger.getEnsembleSize() < replicationFactor
        && ledger.getAllEnsembles().values().stream().anyMatch(nodes -> spare(nodes).isEmpty())) {
      return Optional.empty();
    }
    for (List<BookieId> nodes : ledger.getAllEnsembles().values()) {
      List<BookieId> spare = spare(nodes);
      if (isShort(nodes) && !spare.isEmpty()) {
        return Optional.of(spare.get(Math.floorMod(ledger.getLedgerId(), spare.size())));
      }
    }
    return Optional.empty();
  }

  /** The ledger with one more replica, on a bookie that holds all its entries already. */
  public LedgerMetadata with(LedgerMetadata ledger, BookieId replacement) {
    int size = ledger.getEnsembleSize() + (ledger.getEnsembleSize() < replicationFactor ? 1 : 0);
    LedgerMetadataBuilder wider =
        LedgerMetadataBuilder.create()
            .withId(ledger.getLedgerId())
            .withMetadataFormatVersion(ledger.getMetadataFormatVersion())
            .withCToken(ledger.getCToken())
            .withCustomMetadata(ledger.getCustomMetadata())
            .withDigestType(ledger.getDigestType())
            .withPassword(ledger.getPassword())
            .withEnsembleSize(size)
            .withWriteQuorumSize(size)
            .withAckQuorumSize(ledger.getAckQuorumSize());
    ledger
        .getAllEnsembles()
        .forEach((first, nodes) -> wider.newEnsembleEntry(first, with(nodes, replacement, size)));
    return wider
        .withClosedState()
        .withLastEntryId(ledger.getLastEntryId())
        .withLength(ledger.getLength())
        .build();
  }

  private List<BookieId> with(List<BookieId> nodes, BookieId replacement, int size) {
    List<BookieId> changed = new ArrayList<>(nodes);
    if (nodes.size() < size) {
      // All ensembles of a ledger have one size. A bookie that is listed fetches what it lacks.
      changed.add(nodes.contains(replacement) ? spare(nodes).get(0) : replacement);
    } else if (!nodes.contains(replacement)) {
      nodes.stream()
          .filter(node -> !present.contains(node))
          .findFirst()
          .ifPresent(gone -> changed.set(nodes.indexOf(gone), replacement));
    }
    return changed;
  }

  private boolean isShort(List<BookieId> nodes) {
    return nodes.stream().filter(present::contains).count() < replicationFactor;
  }

  private List<BookieId> spare(List<BookieId> nodes) {
    return writable.stream()
        .filter(node -> !nodes.contains(node))
        .sorted(Comparator.comparing(BookieId::toString))
        .toList();
  }
}
