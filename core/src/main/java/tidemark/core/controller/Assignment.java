package tidemark.core.controller;

import java.util.List;

/**
 * The channels of one copy that one node applies.
 *
 * @param epoch a fencing token: an assignment with a higher one replaces one with a lower
 */
public record Assignment(String copy, long epoch, List<Integer> channels, int connections) {}
