package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.model.schema.ObjectNames;
import java.util.Optional;

/**
 * The schemas that are named after their owners. While public is closed, each ordinary user gets
 * one, so that she has a place for her tables in which nobody else can take a name.
 *
 * @param names what a session sees
 */
record UserSchemas(Namespace names) {
  /** Creates the schema of a new user. It is published at once, as the user is. */
  void createFor(String user) {
    String schema = ObjectNames.ofSchema(user);
    Namespace published = names.published();
    if (getsSchema(user) && !published.has(schema) && !names.has(schema)) {
      published.createSchema(schema, user);
      names.objects().accessControl().editor().noteOwnSchema(user);
    }
  }

  /** CREATE SCHEMA gives a user her schema too, if she is older than the closing of public. */
  void noteCreated(String schema, String owner) {
    if (schema.equals(ObjectNames.ofSchema(owner)) && getsSchema(owner)) {
      names.objects().accessControl().editor().noteOwnSchema(owner);
    }
  }

  /** Whether this is the schema that a user was given, and it is still hers. */
  boolean isGivenTo(String schema, String user) {
    AccessControl access = names.objects().accessControl();
    return schema.equals(ObjectNames.ofSchema(user))
        && access.find(user).filter(CatalogUser::hasOwnSchema).isPresent()
        && names.has(schema)
        && access.ownerOf(names.keyOf(schema)).equals(user);
  }

  /** The key of the user's schema if it goes with her, as it does while it is empty. */
  Optional<String> droppedWith(String user) {
    return Optional.of(ObjectNames.ofSchema(user))
        .filter(schema -> isGivenTo(schema, user) && names.membersOf(schema).isEmpty())
        .map(names::keyOf);
  }

  private boolean getsSchema(String user) {
    AccessControl access = names.objects().accessControl();
    return names.objects().hasUserSchemas()
        && access.isPublicSchemaClosedTo(user)
        && !access.isSuperuser(user)
        && access.find(user).filter(found -> found.role().noLogin()).isEmpty()
        && !user.contains(".")
        && !ObjectNames.isReserved(user);
  }
}
