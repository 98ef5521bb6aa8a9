package tidemark.node.command.promote.convert;

import java.util.Map;
import java.util.Set;
import tidemark.core.log.Lsn;

/**
 * How one copy's rows of the closed tables stand to those of the other shards.
 *
 * @param lastWhole by table, the LSN at which all shards had it whole
 * @param gathered the tables whose rows of that LSN the primary gets from all shards
 * @param where names the copy in a sentence; empty if there are no other shards
 */
public record ClosedTableParts(
    Map<Integer, Lsn> lastWhole, Set<Integer> gathered, boolean isPrimary, String where) {}
