package tidemark.core.controller;

/**
 * The views through which heads read a copy.
 *
 * @param marker names an object that exists only on a copy that has these views. A head's
 *     connections require it.
 * @param fingerprint of the views' names
 */
public record ShardViews(String marker, String fingerprint) {}
