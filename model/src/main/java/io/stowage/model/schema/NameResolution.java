package io.stowage.model.schema;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What the unqualified names of one statement mean under its session's search path.
 *
 * @param schemas for each name that was found outside the current schema, the first schema on the
 *     path that has it. If the current schema is the temporary one, a missing name has the next. A
 *     {@link PastTableName} has the schema that had its table then.
 * @param currentSchema the first schema on the path that exists, where new objects go
 * @param pastPoints the value of each expression after AS OF, by its words: see {@link
 *     PastTableName}
 */
public record NameResolution(
    Map<String, String> schemas,
    Optional<String> currentSchema,
    NameSearch search,
    Map<String, Long> pastPoints) {
  /** For the usual session, which has only public on its path and no temporary tables. */
  public static final NameResolution PUBLIC =
      new NameResolution(Map.of(), Optional.of(ObjectNames.PUBLIC_SCHEMA));

  /**
   * Stands in place of a schema for a name whose first object on the path may have been put there
   * to receive what is meant for a later one. Only a use without a schema fails.
   */
  public static final String DISPUTED = "";

  public NameResolution {
    schemas = Collections.unmodifiableMap(new TreeMap<>(schemas));
    pastPoints = Collections.unmodifiableMap(new TreeMap<>(pastPoints));
  }

  public NameResolution(
      Map<String, String> schemas, Optional<String> currentSchema, NameSearch search) {
    this(schemas, currentSchema, search, Map.of());
  }

  public NameResolution(Map<String, String> schemas, Optional<String> currentSchema) {
    this(schemas, currentSchema, NameSearch.NONE);
  }

  public NameResolution withPastPoints(Map<String, Long> points) {
    return new NameResolution(schemas, currentSchema, search, points);
  }

  /** Whether every name means what it would under the path {@code public}. */
  public boolean isAllPublic() {
    return schemas.isEmpty() && currentSchema.equals(PUBLIC.currentSchema);
  }

  /** The same meanings, but only the names that mean one of these objects count as searched for. */
  public NameResolution searchingFor(Predicate<String> objects) {
    List<String> names =
        search.names().stream()
            .filter(name -> !DISPUTED.equals(schemas.get(name)) && objects.test(existing(name)))
            .toList();
    return new NameResolution(schemas, currentSchema, search.withNames(names));
  }

  /**
   * The catalog's name for an object that a statement reads or changes. PostgreSQL's own tables,
   * such as {@code pg_class}, keep their names on any path.
   */
  public String existing(String localName) {
    if (DISPUTED.equals(schemas.get(localName))) {
      throw new StowageException(
          SqlState.INSUFFICIENT_PRIVILEGE,
          "another user's \"%s\" hides one that comes later in the search path; write the schema of the one that you mean"
              .formatted(localName));
    }
    String otherwise =
        localName.startsWith("pg_")
            ? ObjectNames.PUBLIC_SCHEMA
            : currentSchema.orElse("pg_catalog");
    return ObjectNames.of(schemas.getOrDefault(localName, otherwise), localName);
  }

  /** Likewise, for a name without a schema before FOR ... AS OF. */
  public String existingAsOf(PastTableName local) {
    String schema = schemas.get(local.toString());
    return schema == null ? existing(local.table()) : ObjectNames.of(schema, local.table());
  }

  /** The same, with more entries among its {@code schemas}. */
  public NameResolution withSchemas(Map<String, String> more) {
    Map<String, String> all = new TreeMap<>(schemas);
    all.putAll(more);
    return new NameResolution(all, currentSchema, search, pastPoints);
  }

  /**
   * The catalog's name for an object that a statement creates or replaces: the one that the name
   * means already, so that a new table never hides the one that it was to replace.
   */
  public String replaced(String localName) {
    boolean isTemporary = currentSchema.equals(Optional.of(ObjectNames.TEMPORARY_SCHEMA));
    return schemas.containsKey(localName) && !isTemporary
        ? existing(localName)
        : created(localName);
  }

  /**
   * For OR REPLACE of a view or function, and for IF NOT EXISTS. As in PostgreSQL the object is in
   * the current schema, unless that is the user's private one.
   */
  public String foundOrCreated(String localName) {
    return search.path().indexOf(ObjectNames.OWN_SCHEMA) == 0
        ? replaced(localName)
        : created(localName);
  }

  /** The catalog's name for an object that a statement creates. */
  public String created(String localName) {
    return ObjectNames.of(
        currentSchema.orElseThrow(
            () ->
                new StowageException(
                    SqlState.INVALID_SCHEMA_NAME,
                    "no schema on the search path exists, so there is none to create \"%s\" in"
                        .formatted(localName))),
        localName);
  }
}
