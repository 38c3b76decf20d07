package io.stowage.catalog.schema;

import io.stowage.catalog.access.AccessControl;
import io.stowage.model.access.UserIdentity;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.schema.NameResolution;
import io.stowage.model.schema.NameSearch;
import io.stowage.model.schema.ObjectNames;
import io.stowage.model.schema.PastTableName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Gives unqualified names their meaning under a user's search path. A session does that before its
 * statement runs, so the catalog checks the meanings again in the step that uses them:
 *
 * <pre>
 * A: SET search_path = live, archive; COMMENT ON TABLE t ...   t means live.t
 * B: ALTER TABLE live.t SET SCHEMA archive
 * A's command arrives, and is rejected. Its coordinator sends it again for archive.t.
 * </pre>
 */
public record SearchPathResolver(Namespace names, UserIdentity user) {

  public NameResolution resolve(NameSearch search) {
    // Otherwise a name that meant a temporary table would now mean a published one.
    names.requireTemporaryTables();
    List<String> usable = usableSchemas(search);
    List<String> searched = new ArrayList<>(usable);
    if (!searched.contains(ObjectNames.TEMPORARY_SCHEMA)) {
      searched.addFirst(ObjectNames.TEMPORARY_SCHEMA);
    }
    var plain = new NameResolution(Map.of(), usable.stream().findFirst());
    Map<String, String> schemas = new HashMap<>();
    for (String name : search.names()) {
      PastTableName.parse(name)
          .map(past -> formerSchemaOf(past, searched))
          .orElseGet(
              () ->
                  schemaOf(name, searched, search)
                      .filter(schema -> !ObjectNames.of(schema, name).equals(plain.existing(name))))
          .ifPresent(schema -> schemas.put(name, schema));
    }
    return new NameResolution(schemas, plain.currentSchema());
  }

  /**
   * Gives a new meaning to each name whose object is gone, if the path has another of that name.
   */
  public NameResolution follow(NameResolution old) {
    NameSearch missing =
        old.searchingFor(object -> !names.has(object) && !ObjectNames.isTemporary(object)).search();
    List<String> usable = usableSchemas(missing);
    Map<String, String> schemas = new HashMap<>(old.schemas());
    for (String name : missing.names()) {
      schemaOf(name, usable, missing).ifPresent(schema -> schemas.put(name, schema));
    }
    return new NameResolution(schemas, old.currentSchema(), old.search(), old.pastPoints());
  }

  public boolean hasMoved(NameResolution resolution) {
    return !resolution.search().names().isEmpty() && !follow(resolution).equals(resolution);
  }

  public static StowageException moved() {
    return new StowageException(SqlState.NAME_MOVED, "a table has moved within the search path");
  }

  private List<String> usableSchemas(NameSearch search) {
    return search.path().stream()
        .flatMap(entry -> schemaFor(entry).stream())
        .filter(this::mayUse)
        .toList();
  }

  /** A schema that had the table at that point, and comes before any that has one now. */
  private Optional<String> formerSchemaOf(PastTableName local, List<String> searched) {
    var history = new PastTableReader(names.objects(), user);
    return searched.stream()
        .takeWhile(schema -> !names.has(ObjectNames.of(schema, local.table())))
        .filter(
            schema ->
                history.mayHaveExisted(
                    new PastTableName(
                        ObjectNames.of(schema, local.table()), local.byVersion(), local.value())))
        .findFirst();
  }

  private Optional<String> schemaOf(String name, List<String> searched, NameSearch search) {
    List<String> having =
        searched.stream()
            .filter(schema -> names.has(ObjectNames.of(schema, name)))
            .distinct()
            .toList();
    return mayBePlanted(search, name, having)
        ? Optional.of(NameResolution.DISPUTED)
        : having.stream().findFirst();
  }

  /**
   * Whether another user has taken a name in public ahead of somebody else's object. Who names
   * another schema in his path means what its users put there. But a superuser needs no grant, so
   * nothing shows that her table there is meant for rows that went to his.
   */
  private boolean mayBePlanted(NameSearch search, String name, List<String> schemas) {
    if (schemas.size() < 2) {
      return false;
    }
    AccessControl access = names.objects().accessControl();
    List<String> keys =
        schemas.stream().map(schema -> names.keyOf(ObjectNames.of(schema, name))).toList();
    List<String> hiddenOwners = keys.stream().skip(1).map(access::ownerOf).toList();
    boolean divertsRows =
        search.filled().equals(Optional.of(name))
            && access.isSuperuser(user.currentName())
            && hiddenOwners.stream().anyMatch(access::isSuperuser);
    return (divertsRows || schemas.getFirst().equals(ObjectNames.PUBLIC_SCHEMA))
        && access
            .claims()
            .claimantAgainst(user.currentName(), keys.getFirst())
            .filter(claimant -> !hiddenOwners.stream().allMatch(claimant::equals))
            .isPresent();
  }

  /** A schema can be given another user's name, so "$user" means none that such a user owns. */
  private Optional<String> schemaFor(String entry) {
    if (!entry.equals(ObjectNames.OWN_SCHEMA)) {
      return Optional.of(entry);
    }
    AccessControl access = names.objects().accessControl();
    return access
        .find(access.ownerOf(names.keyOf(ObjectNames.ofSchema(user.currentName()))))
        .filter(owner -> owner.superuser() || owner.name().equals(user.currentName()))
        .map(_ -> user.currentName())
        .filter(schema -> !schema.contains("."));
  }

  private boolean mayUse(String schema) {
    return ObjectNames.requiredSchema(ObjectNames.of(schema, "any"))
        .map(
            name ->
                names.has(name) && names.objects().accessControl().mayUse(user, names.keyOf(name)))
        .orElse(true);
  }
}
