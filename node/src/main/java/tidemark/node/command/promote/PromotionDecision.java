package tidemark.node.command.promote;

import java.util.List;
import java.util.Map;
import tidemark.core.log.Lsn;

/**
 * What a promotion decides once, after fencing. It is stored in all servers before any is changed.
 *
 * @param micros the source's time at the final LSN, or shortly before; 0 if it is not known
 * @param roles by the servers' tokens. The other servers stay fenced, and are of no more use.
 */
public record PromotionDecision(
    Lsn finalLsn, long micros, Map<String, PromotedRole> roles, List<String> notes) {}
