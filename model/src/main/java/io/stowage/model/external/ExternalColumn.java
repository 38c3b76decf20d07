package io.stowage.model.external;

import io.stowage.model.table.Field;
import io.stowage.model.table.FieldConstraints;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import java.util.List;
import java.util.OptionalInt;

/**
 * How one field of an external table is found in its files. It is NULL in a file that lacks it, and
 * is cast where a file has it with another type.
 *
 * @param fieldId if present, it is matched in place of the name in every file that has field ids
 * @param guessed whether the type was inferred from only some rows of text. The other rows are then
 *     held to the rules of the inference, so that {@code 007} is not silently read as 7.
 * @param unrounded whether a number that its type would have to round is an error
 */
public record ExternalColumn(
    String name,
    DataType type,
    OptionalInt fieldId,
    boolean guessed,
    boolean unrounded,
    IcebergDetails iceberg) {
  /**
   * What only Iceberg's schemas say about a column.
   *
   * @param mappedNames the names that it has in files without field ids, if not just its own
   * @param initialValue what it is in a file that lacks it, in place of NULL
   * @param instant whether its timestamps are instants, which we hold in UTC
   * @param parts all that is nested in it, each after its parent
   */
  public record IcebergDetails(
      List<String> mappedNames, Value initialValue, boolean instant, List<StructField> parts) {
    public static final IcebergDetails NONE =
        new IcebergDetails(List.of(), Value.NULL, false, List.of());

    /** For a column that no such file has, since its name there means another. */
    public static final List<String> NO_NAME = List.of("");

    public IcebergDetails {
      mappedNames = List.copyOf(mappedNames);
      parts = List.copyOf(parts);
    }
  }

  /**
   * A field of a struct in Iceberg, the element of a list, or the key or the value of a map.
   *
   * @param mappedNames all the names that it has in files without field ids
   * @param isDouble whether it is one now, although older files may hold it as a float
   */
  public record StructField(
      int id, int parentId, String name, List<String> mappedNames, boolean isDouble) {}

  public ExternalColumn(String name, DataType type, OptionalInt fieldId) {
    this(name, type, fieldId, false, false, IcebergDetails.NONE);
  }

  public ExternalColumn(String name, DataType type) {
    this(name, type, OptionalInt.empty());
  }

  /** Whether a type is one of integers, or an array of those. */
  public static boolean holdsIntegers(DataType type) {
    return (type instanceof ArrayType(DataType element) ? element : type).isInteger();
  }

  public boolean isNamed(String stored) {
    return iceberg.mappedNames().isEmpty()
        ? name.equals(stored)
        : iceberg.mappedNames().contains(stored);
  }

  public Field field() {
    return (unrounded && type.kind() == DataType.Kind.DECIMAL)
        ? new Field(name, type, new FieldConstraints(false, Value.NULL, OptionalInt.of(0)))
        : new Field(name, type);
  }
}
