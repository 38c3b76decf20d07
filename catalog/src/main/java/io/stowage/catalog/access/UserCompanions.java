package io.stowage.catalog.access;

/** What comes and goes with a user, beside the record and the grants. */
public interface UserCompanions {
  void noteCreated(String user);

  /** Drops what goes with a user. If the user owns anything else, it throws and changes nothing. */
  void dropWith(String user);

  /** The id of a schema as the session sees it. Throws if there is none. */
  long idOfSchema(String schema);

  /** Has the session's COMMIT put this user in the place of the one with that name. */
  void replaceAtCommit(CatalogUser successor);
}
