/**
 * Changing the routing plan at one LSN, without copying a row. {@link
 * tidemark.core.replan.ReplanRules} says which changes are possible, {@link
 * tidemark.core.replan.Replan} brings capture and every copy to that LSN, and {@link
 * tidemark.core.replan.LimitingGroup} tells when a replan would help. See journal/replan.md.
 */
package tidemark.core.replan;
