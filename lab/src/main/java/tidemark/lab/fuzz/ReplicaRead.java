package tidemark.lab.fuzz;

import java.util.Map;
import java.util.Set;
import tidemark.core.log.Lsn;

/**
 * What one snapshot of the replica showed.
 *
 * @param lsn the consistent LSN in that snapshot; just before it, for a statement that failed
 * @param lsnAfterwards the consistent LSN once the read had ended
 * @param refused the tables that raised an error worth retrying, such as 40001
 * @param errors for the tables that were listed in the snapshot, but unknown when they were read
 * @param complete whether a table that neither answered nor refused is unknown on the replica
 */
record ReplicaRead(
    Lsn lsn,
    Lsn lsnAfterwards,
    Map<String, TableContent> answers,
    Set<String> refused,
    Map<String, String> errors,
    boolean complete) {}
