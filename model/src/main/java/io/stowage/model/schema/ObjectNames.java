package io.stowage.model.schema;

import io.stowage.model.access.Privilege;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The names under which the catalog knows tables, views and schemas. Each is one string.
 *
 * <pre>
 * shipments        a table or view in the schema public
 * sales.orders     one in the schema sales
 * pg_temp.batch    a temporary one, of the session that uses the name
 * sales.           the schema sales itself, which has an owner, grants and a comment too
 * sales.net()      a function in it
 * </pre>
 *
 * No part of a name has a dot in it.
 */
public final class ObjectNames {
  public static final String DATABASE = "stowage";
  public static final String PUBLIC_SCHEMA = "public";
  public static final String TEMPORARY_SCHEMA = "pg_temp";

  /** In a search path, the schema that has the user's name. */
  public static final String OWN_SCHEMA = "$user";

  /** What ends the name of a function. */
  public static final String FUNCTION_MARK = "()";

  private static final Pattern CAPITAL = Pattern.compile("[A-Z]");

  private ObjectNames() {}

  /** The name of a table or view. */
  public static String of(String schema, String localName) {
    return schema.equals(PUBLIC_SCHEMA) ? localName : schema + "." + localName;
  }

  /** The name of a schema as an object. */
  public static String ofSchema(String schema) {
    return schema + ".";
  }

  public static boolean isSchema(String name) {
    return name.endsWith(".");
  }

  public static String schemaOf(String name) {
    int dot = name.indexOf('.');
    return dot < 0 ? PUBLIC_SCHEMA : name.substring(0, dot);
  }

  /** The name without its schema. */
  public static String localName(String name) {
    return name.substring(name.indexOf('.') + 1);
  }

  public static boolean isTemporary(String name) {
    return schemaOf(name).equals(TEMPORARY_SCHEMA);
  }

  /** The schema, as an object, that must have been created for a table or view of this name. */
  public static Optional<String> requiredSchema(String name) {
    return isSchema(name)
            || isTemporary(name)
            || name.equals(Privilege.AUDIT)
            || schemaOf(name).equals(PUBLIC_SCHEMA)
        ? Optional.empty()
        : Optional.of(ofSchema(schemaOf(name)));
  }

  /** Whether a schema holds, or may one day hold, what the system itself provides. */
  public static boolean isReserved(String schema) {
    return schema.equals("system")
        || schema.equals("information_schema")
        || schema.startsWith("pg_");
  }

  /** Whether a table, if it exists, is one of the system's own and so unknown to the catalog. */
  public static boolean isProvidedBySystem(String name) {
    return isReserved(schemaOf(name)) && !isTemporary(name);
  }

  /** The entries of the setting {@code search_path}. Those without quotes are in any case. */
  public static List<String> schemasOfPath(String path) {
    return Stream.of(path.split(","))
        .map(String::strip)
        .map(entry -> entry.startsWith("\"") ? entry.replaceAll("^\"|\"$", "") : folded(entry))
        .filter(schema -> !schema.isEmpty())
        .toList();
  }

  /** The setting for the list that a SET gives, whose names have their case already. */
  public static String pathOf(String names) {
    return Stream.of(names.split(","))
        .map(
            entry ->
                entry.contains("\"") || entry.equals(folded(entry))
                    ? entry
                    : entry.replace(entry.strip(), '"' + entry.strip() + '"'))
        .collect(Collectors.joining(","));
  }

  /** A search path with a user's name in place of {@link #OWN_SCHEMA}. */
  public static List<String> withOwnSchema(List<String> searchPath, String user) {
    return searchPath.stream()
        .map(schema -> schema.equals(OWN_SCHEMA) ? user : schema)
        .filter(schema -> !schema.contains("."))
        .toList();
  }

  /** As SQL reads a name without quotes: only the letters of ASCII have a case. */
  private static String folded(String name) {
    return CAPITAL.matcher(name).replaceAll(letter -> letter.group().toLowerCase(Locale.ROOT));
  }
}
