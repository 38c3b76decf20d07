package io.stowage.model.table;

import io.stowage.model.expr.Column;
import io.stowage.model.expr.Expr;
import io.stowage.model.expr.FunctionCall;
import io.stowage.model.expr.Literal;
import io.stowage.model.expr.ScalarFunction;
import io.stowage.model.layout.Layout;
import io.stowage.model.layout.TablePartitioning;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Some columns of a table, stored a second time under another partitioning and order. It is derived
 * data: it may lag behind INSERTs, and it may leave out keys that are too frequent for one
 * partition. {@link TablePart} says how the table's rows are then divided.
 *
 * @param fields the positions in the table of the fields that it stores, in the order of its files
 * @param layout in terms of its own fields, not the table's
 * @param version changes with its rows; never reused
 * @param statistics of its own files and fields
 * @param omittedKeys values of its first partition key, perhaps NULL, whose rows it does not store
 * @param remainderRows the rows of the table's files that it does not cover, in the data version of
 *     the {@link Table} that lists it
 * @param remainderFiles the number of those files
 * @param automatic whether the system chose it, and so may drop it
 * @param storedIds for each of {@code fields}, the id of its column in the layout's files. It is
 *     empty while the ids are the positions, which holds until one of the fields is dropped.
 * @param join present if it stores a join of the table with another. The positions in {@code
 *     fields} are then those of {@link JoinedTables}.
 */
public record SecondLayout(
    String name,
    List<Integer> fields,
    Layout layout,
    long version,
    TableStatistics statistics,
    List<Value> omittedKeys,
    long remainderRows,
    int remainderFiles,
    boolean automatic,
    List<Long> storedIds,
    Optional<StoredJoin> join) {
  /** A key is omitted if it alone has the rows of this many average slices. */
  private static final int HOT_KEY_SLICES = 2;

  /** No table has two dots in a row in its name, with or without a schema. */
  private static final String STORED_NAME_SEPARATOR = "..";

  public SecondLayout {
    fields = List.copyOf(fields);
    omittedKeys = List.copyOf(omittedKeys);
    storedIds = List.copyOf(storedIds);
  }

  /** A layout of one table that has lost none of its fields. */
  public SecondLayout(
      String name,
      List<Integer> fields,
      Layout layout,
      long version,
      TableStatistics statistics,
      List<Value> omittedKeys,
      long remainderRows,
      int remainderFiles,
      boolean automatic) {
    this(
        name,
        fields,
        layout,
        version,
        statistics,
        omittedKeys,
        remainderRows,
        remainderFiles,
        automatic,
        List.of(),
        Optional.empty());
  }

  /** Whether the two have the same name, fields and layout, whatever rows they hold. */
  public boolean isDefinedLike(SecondLayout other) {
    return name.equals(other.name)
        && fields.equals(other.fields)
        && layout.equals(other.layout)
        && join.map(StoredJoin::join).equals(other.join.map(StoredJoin::join));
  }

  /**
   * The values of a single partition key that would overload their slice. At 600 slices these are
   * the values, NULL included, that have more than a third of a percent of the rows.
   */
  public static List<Value> keysToOmit(FieldStatistics key, long rows, int slices) {
    double tooMany = mostRowsOfOneKey(rows, slices);
    return Stream.concat(
            Stream.of(new FieldStatistics.HeavyValue(Value.NULL, key.nulls())),
            key.heavy().stream())
        .filter(heavy -> heavy.rows() > tooMany)
        .map(FieldStatistics.HeavyValue::value)
        .distinct()
        .toList();
  }

  /** The name under which a layout's files are written and read. No table's begins with a dot. */
  public static String storedName(String table, String layout) {
    return "." + table + STORED_NAME_SEPARATOR + layout;
  }

  /** A key that has more than this many of the rows is omitted. */
  public static double mostRowsOfOneKey(long rows, int slices) {
    return Math.max(1, (double) HOT_KEY_SLICES * rows / slices);
  }

  /** Whether this is the {@link #storedName} of a second layout, and not the name of a table. */
  public static boolean isStoredName(String name) {
    return name.startsWith(".") && name.indexOf(STORED_NAME_SEPARATOR, 1) > 0;
  }

  /** The table in a {@link #storedName}. Empty for the name of a table. */
  public static Optional<String> tableOfStoredName(String name) {
    return isStoredName(name)
        ? Optional.of(name.substring(1, name.indexOf(STORED_NAME_SEPARATOR, 1)))
        : Optional.empty();
  }

  /**
   * A stored name as people read it, such as {@code legs layout by_lane}. A table's is unchanged.
   */
  public static String displayName(String name) {
    return isStoredName(name)
        ? name.substring(1).replaceFirst(Pattern.quote(STORED_NAME_SEPARATOR), " layout ")
        : name;
  }

  public boolean isJoin() {
    return join.isPresent();
  }

  /** The same layout, with these as its omitted keys. */
  public SecondLayout omitting(List<Value> keys) {
    return new SecondLayout(
        name,
        fields,
        layout,
        version,
        statistics,
        keys,
        remainderRows,
        remainderFiles,
        automatic,
        storedIds,
        join);
  }

  /** The same layout for fields of other types. Its files, which have the old ones, must go. */
  public SecondLayout retyped(Layout other, Optional<StoredJoin> otherJoin) {
    return new SecondLayout(
        name,
        fields,
        other,
        version,
        statistics,
        List.of(),
        remainderRows,
        remainderFiles,
        automatic,
        List.of(),
        otherJoin);
  }

  /**
   * The same layout. If it joins {@code before}, it now joins {@code after}, which has the same
   * rows.
   */
  public SecondLayout carriedOver(Table before, Table after) {
    return new SecondLayout(
        name,
        fields,
        layout,
        version,
        statistics,
        omittedKeys,
        remainderRows,
        remainderFiles,
        automatic,
        storedIds,
        join.map(stored -> stored.carriedOver(before, after)));
  }

  SecondLayout withoutValuesInStatistics() {
    return new SecondLayout(
        name,
        fields,
        layout,
        version,
        statistics.withoutValues(),
        omittedKeys,
        remainderRows,
        remainderFiles,
        automatic,
        storedIds,
        join);
  }

  /** Whether the table has files that it does not cover. */
  public boolean lags() {
    return remainderFiles > 0;
  }

  /** Its layout in terms of the table's fields. */
  public Layout layoutInTable() {
    return layout.renumbered(fields::get);
  }

  /** The position in the table of its first partition key. It must be partitioned. */
  public int firstKeyField() {
    return fields.get(((TablePartitioning.Partitioned) layout.partitioning()).keys().getFirst());
  }

  /** The condition on its first partition key that selects the rows which it omits. */
  public Expr omits(Column key) {
    List<Expr> tests = new ArrayList<>();
    if (omittedKeys.contains(Value.NULL)) {
      tests.add(FunctionCall.predicate(ScalarFunction.IS_NULL, key));
    }
    isHotValue(key).ifPresent(tests::add);
    return anyOf(tests);
  }

  /** The condition on its first partition key that selects the rows which it stores. */
  public Expr stores(Column key) {
    Optional<Expr> isOrdinary =
        isHotValue(key).map(isHot -> FunctionCall.predicate(ScalarFunction.NOT, isHot));
    if (omittedKeys.contains(Value.NULL)) {
      return isOrdinary.orElse(FunctionCall.predicate(ScalarFunction.IS_NOT_NULL, key));
    }
    Expr isNull = FunctionCall.predicate(ScalarFunction.IS_NULL, key);
    return isOrdinary.map(test -> anyOf(List.of(isNull, test))).orElse(Literal.TRUE);
  }

  /** Its files, described as a table of their own, which is how workers read them. */
  public Table asTable(Table table) {
    return new Table(
        storedName(table.name(), name),
        join.map(StoredJoin::fields)
            .orElseGet(
                () ->
                    IntStream.range(0, fields.size())
                        .mapToObj(i -> storedField(i, table))
                        .toList()),
        layout,
        version,
        version,
        List.of(),
        statistics);
  }

  private Field storedField(int position, Table table) {
    return table
        .fields()
        .get(fields.get(position))
        .withIdentity(
            storedIds.isEmpty()
                ? Optional.empty()
                : Optional.of(new FieldIdentity(storedIds.get(position), Value.NULL)));
  }

  /** A test for the omitted keys other than NULL. It is NULL, and so fails, for a NULL key. */
  private Optional<Expr> isHotValue(Column key) {
    List<Expr> arguments = new ArrayList<>(List.of(key));
    omittedKeys.stream()
        .filter(value -> !value.equals(Value.NULL))
        .forEach(value -> arguments.add(new Literal(value, key.type())));
    return arguments.size() == 1
        ? Optional.empty()
        : Optional.of(new FunctionCall(ScalarFunction.IN, arguments, DataType.BOOLEAN));
  }

  private static Expr anyOf(List<Expr> tests) {
    return switch (tests.size()) {
      case 0 -> Literal.FALSE;
      case 1 -> tests.getFirst();
      default -> new FunctionCall(ScalarFunction.OR, tests, DataType.BOOLEAN);
    };
  }

  /** The same layout with other counts of its own rows, and of those that it does not cover. */
  public SecondLayout withCounts(TableStatistics own, long uncoveredRows, int uncoveredFiles) {
    return new SecondLayout(
        name,
        fields,
        layout,
        version,
        own,
        omittedKeys,
        uncoveredRows,
        uncoveredFiles,
        automatic,
        storedIds,
        join);
  }
}
