package io.stowage.storage.external;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.Vector;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueTextFormat;
import java.nio.file.Path;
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
import org.jspecify.annotations.Nullable;

/**
 * The columns that Hive-style partitioning keeps in the names of folders. Every row of {@code
 * sales/day=2024-01-31/port=Le%20Havre/part-0.parquet} has, after the file's own columns, the DATE
 * {@code day} and the TEXT {@code port} with the value {@code Le Havre}.
 *
 * <p>Some writers keep such a column in the files too. Then it keeps its place and type, and its
 * values must be the folder's.
 */
public final class HivePartitionColumns {
  /** How Hive and Spark write NULL, and how DuckDB does. */
  private static final Set<String> NULLS = Set.of("__HIVE_DEFAULT_PARTITION__", "NULL");

  private static final Pattern ESCAPED_BYTES = Pattern.compile("(?:%\\p{XDigit}{2})++");

  private final List<Field> columns;

  private HivePartitionColumns(List<Field> columns) {
    this.columns = columns;
  }

  /** Refuses files whose folders name different columns. */
  public static HivePartitionColumns of(List<Path> files) {
    return ofPaths(files.stream().map(file -> file.normalize().toString()).toList());
  }

  /** The same, for paths whose names are separated by slashes. */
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

  public boolean isEmpty() {
    return columns.isEmpty();
  }

  /** Extends a reader of one of the files with the columns that the file's folders name. */
  public ExternalRowReader addTo(ExternalRowReader rows, Path file) {
    return new ReaderWithPartitionColumns(rows, file);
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
    return CsvTypeCandidate.narrowestFor(texts)
        .map(CsvTypeCandidate::type)
        .filter(type -> losesNothing(type, texts))
        .orElse(DataType.TEXT);
  }

  /**
   * Whether parsing keeps all information. The versions 1.1 and 1.10 are not numbers, and the
   * status F is not a BOOLEAN.
   */
  private static boolean losesNothing(DataType type, Set<String> texts) {
    return texts.stream().map(text -> ValueTextFormat.parse(type, text)).distinct().count()
            == texts.size()
        && !(type.equals(DataType.BOOLEAN) && texts.stream().anyMatch(text -> text.length() == 1));
  }

  private final class ReaderWithPartitionColumns implements ExternalRowReader {
    private final ExternalRowReader rows;
    private final Path file;
    private final Map<String, Optional<String>> texts;
    private final List<String> ownNames;

    ReaderWithPartitionColumns(ExternalRowReader rows, Path file) {
      this.rows = rows;
      this.file = file;
      this.texts = textsOf(file.normalize().toString());
      this.ownNames = rows.fields().stream().map(Field::name).toList();
    }

    @Override
    public List<Field> fields() {
      List<Field> fields = new ArrayList<>(rows.fields());
      columns.stream().filter(column -> !ownNames.contains(column.name())).forEach(fields::add);
      return fields;
    }

    @Override
    public @Nullable Batch next() {
      Batch batch = rows.next();
      if (batch == null) {
        return null;
      }
      List<Vector> vectors = new ArrayList<>(batch.columns());
      for (Field column : columns) {
        int own = ownNames.indexOf(column.name());
        if (own < 0) {
          vectors.add(Vector.constant(column.type(), valueOf(column), batch.rows()));
        } else {
          requireFoldersValue(rows.fields().get(own), batch.project(own));
        }
      }
      return Batch.of(batch.rows(), vectors);
    }

    private Value valueOf(Field column) {
      try {
        return Objects.requireNonNull(texts.get(column.name()))
            .map(text -> ValueTextFormat.parse(column.type(), text))
            .orElse(Value.NULL);
      } catch (StowageException _) {
        throw disagreement(column);
      }
    }

    private void requireFoldersValue(Field column, Batch values) {
      if (!values.toRows(List.of(column.type())).stream()
          .allMatch(List.of(valueOf(column))::equals)) {
        throw disagreement(column);
      }
    }

    private StowageException disagreement(Field column) {
      return new StowageException(
          SqlState.BAD_COPY_FILE_FORMAT,
          "%s has other values in its column \"%s\" than its folder names; rename the folder or the column"
              .formatted(file, column.name()));
    }

    @Override
    public void close() {
      rows.close();
    }
  }
}
