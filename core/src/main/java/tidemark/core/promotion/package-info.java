/**
 * The order of a promotion: which server does what next, wherever an earlier attempt was cut off
 * ({@link tidemark.core.promotion.PromotionMachine}), and which of a server's steps run together
 * ({@link tidemark.core.promotion.StepSchedule}).
 */
package tidemark.core.promotion;
