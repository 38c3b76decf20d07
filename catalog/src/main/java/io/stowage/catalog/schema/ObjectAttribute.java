package io.stowage.catalog.schema;

/**
 * One grant, one comment or the retention of an object.
 *
 * @param subject the grantee, or the column as in {@link ObjectDefinition#comments}
 * @param since tells a grantee from earlier and later ones of that name
 */
public record ObjectAttribute(Kind kind, String subject, long since, String privilege) {
  /** What a statement may set. */
  public enum Kind {
    GRANT,
    COMMENT,
    RETENTION
  }
}
