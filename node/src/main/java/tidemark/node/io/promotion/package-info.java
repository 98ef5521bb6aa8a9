/**
 * What a promotion needs of the servers' roles and names. The promotion itself is in {@code
 * command.promote}; these checks also run in {@code check} and for the status ({@link
 * tidemark.node.io.promotion.PromotionReadiness}).
 */
package tidemark.node.io.promotion;
