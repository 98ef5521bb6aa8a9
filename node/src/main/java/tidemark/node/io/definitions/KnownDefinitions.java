package tidemark.node.io.definitions;

/**
 * The source's definitions at some LSN, as well as a copy knows them.
 *
 * @param reading the one that they go back to. It is above that LSN only if no earlier one will do.
 * @param body the reading's, with the changes that the event trigger has reported since
 * @param hasAllDdl whether they have all the DDL up to that LSN that fired a trigger.
 * @param hasAllRights whether they lack at most some views, which they list as left out. If not,
 *     they may have a grant that was revoked.
 */
public record KnownDefinitions(
    DefinitionReading reading, String body, boolean hasAllDdl, boolean hasAllRights) {
  public boolean areAsRead() {
    return body.equals(reading.body());
  }
}
