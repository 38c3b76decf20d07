package io.stowage.model.table;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A stored query. Its text never changes; what the names in it stand for is kept beside it, so that
 * the view follows renames. After
 *
 * <pre>
 * CREATE VIEW v AS SELECT * FROM t;     -- t has the columns a and b
 * ALTER TABLE t RENAME TO u;
 * ALTER TABLE u RENAME COLUMN a TO x;
 * ALTER TABLE u ADD COLUMN c INTEGER;
 * </pre>
 *
 * the view has the input "t means u, with a meaning x and b meaning b", and still has two columns.
 *
 * @param timeZone the zone of the session that created it, in which its TIMESTAMPTZ literals are
 *     read
 * @param version changes when the view is replaced; never reused
 * @param isFunction whether it is a function in SQL. Its text then starts at the function's name,
 *     and its fields are its parameters and results. Its inputs are only names, as in PostgreSQL:
 *     they follow no renames, except in a body that is no string, and are read with the caller's
 *     rights.
 * @param materialization present if it is the query of a materialized view, and so shares its name
 *     with the table of its rows
 */
public record View(
    String name,
    String query,
    String timeZone,
    List<Field> fields,
    List<Input> inputs,
    long version,
    boolean isFunction,
    Optional<Materialization> materialization,
    Dialect dialect) {
  /** The SQL in which the text was accepted, by cluster version. */
  public enum Dialect {
    /** Version 6 has stored it, and may have taken it over from an earlier one. */
    UNRECORDED,
    UP_TO_VERSION_5,
    FROM_VERSION_7
  }

  public View(
      String name,
      String query,
      String timeZone,
      List<Field> fields,
      List<Input> inputs,
      long version) {
    this(
        name,
        query,
        timeZone,
        fields,
        inputs,
        version,
        false,
        Optional.empty(),
        Dialect.FROM_VERSION_7);
  }

  /**
   * A table or view that the query names.
   *
   * @param written its name in the query, with the parts joined by dots
   * @param relation its present name in the catalog
   * @param columns those that it had when the view was created
   * @param viewVersion in a view that has just been bound, the version of an input that is a view;
   *     else 0
   */
  public record Input(
      String written, String relation, List<InputColumn> columns, long viewVersion) {
    public Input(String written, String relation, List<InputColumn> columns) {
      this(written, relation, columns, 0);
    }

    /** How a view writes the table whose rows are returned by a function that it writes so. */
    public static String rowsOf(String function) {
      return "rows of " + function.replace('.', ' ');
    }

    /** {@code newName} gives a column's name from now on, or empty if it was dropped. */
    public Input followed(String newRelation, Function<String, Optional<String>> newName) {
      return new Input(
          written,
          newRelation,
          columns.stream()
              .map(
                  column ->
                      new InputColumn(
                          column.field(), column.presentName().flatMap(newName), column.used()))
              .toList());
    }

    /** For reading another table in its place. */
    public Input withoutRenames() {
      return new Input(
          written,
          relation,
          columns.stream()
              .map(
                  column ->
                      new InputColumn(
                          column.field(), Optional.of(column.field().name()), column.used()))
              .toList());
    }

    /** Its columns all count as used, since the view's rows depend on it even if they need none. */
    public Input dropped() {
      return new Input(
          written,
          relation,
          columns.stream()
              .map(column -> new InputColumn(column.field(), Optional.empty(), true))
              .toList());
    }
  }

  /**
   * A column of an input.
   *
   * @param field its name and type as the query knows them
   * @param presentName empty if it has been dropped
   * @param used whether the view's rows depend on it
   */
  public record InputColumn(Field field, Optional<String> presentName, boolean used) {}

  /** How a materialized view stores its rows: by these layout clauses, or for now not at all. */
  public record Materialization(String layout, boolean populated) {
    public static StowageException unpopulated(String name) {
      return new StowageException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "materialized view \"%s\" has not been populated; use REFRESH MATERIALIZED VIEW"
              .formatted(name));
    }
  }

  public View materialized(Materialization how) {
    return new View(
        name, query, timeZone, fields, inputs, version, isFunction, Optional.of(how), dialect);
  }

  public boolean reads(String relation) {
    return inputs.stream().anyMatch(input -> input.relation().equals(relation));
  }

  /** Whether its rows depend on a column, or on an input, that has been dropped. */
  public boolean lacksUsedColumn() {
    return inputs.stream()
        .flatMap(input -> input.columns().stream())
        .anyMatch(column -> column.used() && column.presentName().isEmpty());
  }

  public View named(String other) {
    return new View(
        other, query, timeZone, fields, inputs, version, isFunction, materialization, dialect);
  }

  public View withFields(List<Field> others) {
    return new View(
        name, query, timeZone, others, inputs, version, isFunction, materialization, dialect);
  }

  public View in(Dialect other) {
    return new View(
        name, query, timeZone, fields, inputs, version, isFunction, materialization, other);
  }

  public View atVersion(long other) {
    return new View(
        name, query, timeZone, fields, inputs, other, isFunction, materialization, dialect);
  }

  /** The present names of the columns of an input that the view's rows depend on. */
  public Stream<String> usedColumnsOf(String relation) {
    return inputs.stream()
        .filter(input -> input.relation().equals(relation))
        .flatMap(input -> input.columns().stream())
        .filter(InputColumn::used)
        .flatMap(column -> column.presentName().stream());
  }

  public View withInputs(UnaryOperator<Input> change) {
    return withInputs(inputs.stream().map(change).toList());
  }

  public View withInputs(List<Input> others) {
    return new View(
        name, query, timeZone, fields, others, version, isFunction, materialization, dialect);
  }
}
