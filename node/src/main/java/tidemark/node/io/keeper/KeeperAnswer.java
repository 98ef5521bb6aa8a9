package tidemark.node.io.keeper;

import java.util.List;
import tidemark.core.keeper.KeeperReport;

/**
 * What a keeper says of itself. It travels as JSON.
 *
 * @param confirming whether it streams from the source, and has caught up
 * @param watching whether it has lately seen what the source's commits wait for
 * @param problem why it does not confirm, or cannot read the catalogs; empty if nothing has failed
 * @param uncovered a sentence for each table whose rows could not be decoded without the source
 */
public record KeeperAnswer(
    KeeperReport report,
    boolean confirming,
    boolean watching,
    String problem,
    List<String> uncovered) {}
