package tidemark.node.command.switchover;

import java.util.Optional;
import tidemark.node.base.config.Config;

/**
 * What the operator has asked for.
 *
 * @param site empty if there is only one, or if a switchover is to be resumed
 * @param onOpen a shell command that sends the clients to the new primary
 * @param mostWalSkipped how many bytes the new primary's WAL position may be moved forward
 */
public record SwitchoverRequest(
    Config config,
    Optional<String> site,
    Optional<String> onOpen,
    long mostWalSkipped,
    boolean verifies) {}
