/**
 * The order of a promotion: which server does what next, wherever an earlier attempt was cut off
 * ({@link tidemark.core.promotion.PromotionMachine}).
 */
package tidemark.core.promotion;
