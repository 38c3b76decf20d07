package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.catalog.access.CatalogUser;
import io.stowage.catalog.access.RequiredPrivilege;
import io.stowage.catalog.access.TableGrant;
import io.stowage.catalog.reply.SchemaObject;
import io.stowage.model.access.AccessCommand;
import io.stowage.model.access.Privilege;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.SchemaCommand;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Reads and sets the attributes of a session's objects, as texts that are empty if not set. */
public record AttributeEditor(Namespace names) {
  /**
   * An attribute that a command is about to set.
   *
   * @param grant the one that it finds, with its date
   * @param isImplied whether the command names only the object's schema
   */
  public record Target(
      String name,
      ObjectAttribute attribute,
      Optional<String> found,
      Optional<TableGrant> grant,
      boolean isImplied) {}

  public List<Target> targetsOf(SchemaCommand command) {
    Stream<Target> targets =
        switch (command) {
          case SchemaCommand.SetComment it ->
              targetOf(
                  it.name(),
                  new ObjectAttribute(
                      ObjectAttribute.Kind.COMMENT, it.column().orElse(SchemaObject.ITSELF), 0, ""),
                  false);
          case SchemaCommand.SetRetention it ->
              targetOf(
                  it.name(), new ObjectAttribute(ObjectAttribute.Kind.RETENTION, "", 0, ""), false);
          default -> Stream.empty();
        };
    return targets.toList();
  }

  public List<Target> targetsOf(AccessCommand command) {
    return command.changedPrivileges().stream().flatMap(this::targetsOf).toList();
  }

  private Stream<Target> targetsOf(AccessCommand.Privileges named) {
    List<ObjectAttribute> grants =
        named.grantees().stream()
            .flatMap(
                grantee ->
                    named.kinds().stream()
                        .map(
                            kind ->
                                new ObjectAttribute(
                                    ObjectAttribute.Kind.GRANT,
                                    grantee,
                                    sinceOf(grantee),
                                    kind.toString())))
            .toList();
    boolean onSchemas = Privilege.ON_SCHEMA.containsAll(named.kinds());
    return named.tables().stream()
        .flatMap(
            object -> {
              boolean isImplied = !onSchemas && ObjectNames.isSchema(object);
              return (isImplied ? names.membersOf(object).stream() : Stream.of(object))
                  .flatMap(
                      name -> grants.stream().flatMap(grant -> targetOf(name, grant, isImplied)));
            });
  }

  private Stream<Target> targetOf(String name, ObjectAttribute attribute, boolean isImplied) {
    return names.has(name) && !ObjectNames.isTemporary(name) && !Privilege.isOpenByDefault(name)
        ? Stream.of(
            new Target(
                name, attribute, valueOf(name, attribute), grantOf(name, attribute), isImplied))
        : Stream.empty();
  }

  public boolean maySet(UserIdentity user, String name) {
    return access()
        .allows(user, new RequiredPrivilege(names.keyOf(name), RequiredPrivilege.Right.OWNERSHIP));
  }

  public Optional<String> valueOf(String name, ObjectAttribute attribute) {
    ObjectDefinition definition = names.objects().definitions().of(names.keyOf(name));
    return switch (attribute.kind()) {
      case GRANT -> grantOf(name, attribute).map(_ -> "granted");
      case COMMENT -> Optional.ofNullable(definition.comments().get(attribute.subject()));
      case RETENTION ->
          definition.history().retentionMillis().stream().mapToObj(Long::toString).findAny();
    };
  }

  /**
   * It checks no right. A transaction must have its own copy of the object already.
   *
   * @param former a grant that keeps its date if it is given back
   */
  public void set(
      String name, ObjectAttribute attribute, Optional<String> value, Optional<TableGrant> former) {
    if (value.equals(valueOf(name, attribute))) {
      return;
    }
    String key = names.keyOf(name);
    ObjectDefinitionStore definitions = names.objects().definitions();
    switch (attribute.kind()) {
      case GRANT -> {
        TableGrant grant = former.map(it -> it.on(key)).orElseGet(() -> newGrant(key, attribute));
        if (attribute.since() != sinceOf(attribute.subject())) {
          return;
        }
        if (value.isPresent()) {
          access().grants().addGrants(List.of(grant));
        } else {
          access().grants().remove(grant);
        }
      }
      case COMMENT -> definitions.put(definitions.of(key).withComment(attribute.subject(), value));
      case RETENTION -> {
        names.objects().history().beforeChange(key);
        ObjectDefinition old = definitions.of(key);
        OptionalLong millis = value.stream().mapToLong(Long::parseLong).findAny();
        definitions.put(old.withHistory(new HistorySettings(millis, old.history().origins())));
      }
    }
  }

  private Optional<TableGrant> grantOf(String name, ObjectAttribute attribute) {
    return attribute.kind() == ObjectAttribute.Kind.GRANT
        ? access().grants().stored(newGrant(names.keyOf(name), attribute))
        : Optional.empty();
  }

  private static TableGrant newGrant(String key, ObjectAttribute grant) {
    return new TableGrant(key, grant.subject(), Privilege.valueOf(grant.privilege())).unpublished();
  }

  private long sinceOf(String grantee) {
    return access().find(grantee).map(CatalogUser::since).orElse(0L);
  }

  private AccessControl access() {
    return names.objects().accessControl();
  }
}
