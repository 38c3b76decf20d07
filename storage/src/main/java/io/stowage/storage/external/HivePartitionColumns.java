package io.stowage.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.NumericType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The columns that Hive-style partitioning keeps in the names of folders. Every row of {@code
 * sales/day=2024-01-31/port=Le%20Havre/part-0.parquet} has, after the file's own columns, the DATE
 * {@code day} and the TEXT {@code port} with the value {@code Le Havre}.
 *
 * <p>Some writers keep such a column in the files too. Then it keeps its place and type, and its
 * values must be the folder's.
 */
public final class HivePartitionColumns {
  private static final String HIVE_NULL = "__HIVE_DEFAULT_PARTITION__";

  /** What would end a name, hide it, be a wildcard or a space, or spell NULL. */
  private static final Pattern NEEDS_ESCAPE =
      Pattern.compile("[\\p{ASCII}&&[^\\w.-]]|^\\.|^(?=(?:NULL|" + HIVE_NULL + ")\\z).");

  /** How Hive and Spark write NULL, and how DuckDB does. */
  private static final Set<String> NULLS = Set.of(HIVE_NULL, "NULL");

  private static final Pattern ESCAPED_BYTES = Pattern.compile("(?:%\\p{XDigit}{2})++");

  private final List<Field> columns;

  private HivePartitionColumns(List<Field> columns) {
    this.columns = columns;
  }

  /** Refuses files whose folders name different columns. Slashes separate the names in a path. */
  public static HivePartitionColumns ofPaths(List<String> files) {
    Set<String> names = textsOf(files.getFirst()).keySet();
    List<Map<String, Optional<String>>> texts = new ArrayList<>();
    for (String file : files) {
      texts.add(textsOf(file));
      if (!texts.getLast().keySet().equals(names)) {
        throw new StowageException(
            SqlState.DATATYPE_MISMATCH,
            "the folders of %s name the columns %s, but those of %s name %s; import them separately"
                .formatted(file, texts.getLast().keySet(), files.getFirst(), names));
      }
    }
    return new HivePartitionColumns(
        names.stream().map(name -> new Field(name, typeOf(name, texts))).toList());
  }

  public List<Field> fields() {
    return columns;
  }

  /** The value of each column that the folders of a path name; empty for NULL. */
  public static Map<String, Optional<String>> textsOf(String file) {
    Map<String, Optional<String>> texts = new LinkedHashMap<>();
    for (String folder : file.substring(0, file.lastIndexOf('/') + 1).split("/", -1)) {
      int sign = folder.indexOf('=');
      if (sign > 0) {
        String name = unescape(folder.substring(0, sign));
        Optional<String> text =
            Optional.of(folder.substring(sign + 1)).filter(value -> !NULLS.contains(value));
        if (texts.put(name, text.map(HivePartitionColumns::unescape)) != null) {
          throw new StowageException(
              SqlState.DUPLICATE_COLUMN,
              "two folders of %s name the column \"%s\"".formatted(file, name));
        }
      }
    }
    return texts;
  }

  /** The name of the folder for a column's value. */
  static String folderOf(Field column, Value value) {
    String text =
        value instanceof Value.Null
            ? HIVE_NULL
            : column.type().equals(DataType.BOOLEAN)
                ? Boolean.toString(value.equals(Value.TRUE))
                : escape(ValueTextFormat.format(column.type(), value));
    return escape(column.name()) + "=" + text;
  }

  private static String escape(String text) {
    return NEEDS_ESCAPE
        .matcher(text)
        .replaceAll(letter -> "%%%02X".formatted((int) letter.group().charAt(0)));
  }

  /** Unlike in a URL, a plus sign and a percent sign without two digits stand for themselves. */
  private static String unescape(String text) {
    return ESCAPED_BYTES
        .matcher(text)
        .replaceAll(
            run -> {
              byte[] bytes = HexFormat.of().withPrefix("%").parseHex(run.group());
              Utf8Validator.check(bytes, 0, bytes.length);
              return Matcher.quoteReplacement(new String(bytes, UTF_8));
            });
  }

  private static DataType typeOf(String name, List<Map<String, Optional<String>>> files) {
    Set<String> texts =
        files.stream()
            .flatMap(file -> Objects.requireNonNull(file.get(name)).stream())
            .collect(Collectors.toSet());
    DataType type = CsvColumnTally.plainTypeOf(texts);
    if (losesNothing(type, texts)) {
      return type;
    }
    // A DECIMAL column gives 9.50 and 10.25, while 1.9 and 1.10 are versions.
    boolean hasFixedPlaces =
        type.equals(DataType.DOUBLE)
            && texts.stream()
                    .map(text -> text.replaceFirst("[^.]*", "").length())
                    .distinct()
                    .count()
                == 1;
    return hasFixedPlaces && losesNothing(NumericType.PLAIN, texts)
        ? NumericType.PLAIN
        : DataType.TEXT;
  }

  /**
   * Whether parsing keeps all information. The code 1e3 and the prefix +49 are not numbers, and the
   * status f is not a BOOLEAN.
   */
  private static boolean losesNothing(DataType type, Set<String> texts) {
    return texts.stream().map(text -> ValueTextFormat.parse(type, text)).distinct().count()
            == texts.size()
        && (!CsvColumnTally.isNumber(type)
            || texts.stream().allMatch(text -> isWrittenBack(type, text)))
        && !(type.equals(DataType.BOOLEAN) && texts.stream().anyMatch(text -> text.length() == 1));
  }

  /** Spark writes a DOUBLE as Java does. */
  private static boolean isWrittenBack(DataType type, String text) {
    Value number = ValueTextFormat.parse(type, text);
    return text.equals(ValueTextFormat.format(type, number))
        || (number instanceof Value.Real(double real) && text.equals(Double.toString(real)));
  }
}
