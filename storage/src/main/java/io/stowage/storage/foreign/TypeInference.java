package io.stowage.storage.foreign;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.table.Field;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.model.type.ValueText;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Finds the fields of text files that come without a schema. It reads every row, since a guess from
 * the first few would fail the import at the first surprise.
 */
public final class TypeInference {
  /** Digits with a leading zero are a code, not a number. */
  private static final String WHOLE = "[+-]?(?:0|[1-9]\\d*+)";

  private static final String DAY = "\\d{4}-\\d\\d-\\d\\d";

  /** The narrowest first. A column that suits none of them, or has only NULLs, is TEXT. */
  private static final List<Candidate> CANDIDATES =
      List.of(
          new Candidate(DataType.BOOLEAN, "true|false|t|f"),
          new Candidate(DataType.BIGINT, WHOLE),
          new Candidate(DataType.decimal(DataType.MAX_PRECISION, 0), WHOLE),
          new Candidate(
              DataType.DOUBLE,
              "(?:"
                  + WHOLE
                  + "(?:\\.\\d*+)?|[+-]?\\.\\d++)(?:e[+-]?\\d++)?|[+-]?(?:nan|inf|infinity)"),
          new Candidate(DataType.DATE, DAY),
          new Candidate(DataType.TIMESTAMP, DAY + "(?:[T ]\\d\\d:\\d\\d[:.\\d]*+Z?)?"));

  /** Takes less than the type's parser does, which would let a DATE drop a time of day. */
  private record Candidate(DataType type, Pattern shape) {
    Candidate(DataType type, String shape) {
      this(type, Pattern.compile(" *(?:" + shape + ") *", Pattern.CASE_INSENSITIVE));
    }

    boolean suits(String cell) {
      try {
        return shape.matcher(cell).matches() && !ValueText.parse(type, cell).equals(Value.NULL);
      } catch (StowageException _) {
        return false;
      }
    }
  }

  private final Dialect dialect;
  private final List<String> names;

  /** For each column that has had a value, the candidates that suit all of them. */
  private final Map<Integer, List<Candidate>> suitable = new HashMap<>();

  private TypeInference(Dialect dialect, List<String> names) {
    this.dialect = dialect;
    this.names = names;
  }

  /** The fields that suit all these files. Without a header they are column1, column2 and so on. */
  public static List<Field> fieldsOf(List<Path> files, Dialect dialect) {
    TypeInference inference = new TypeInference(dialect, namesIn(files.getFirst(), dialect));
    for (Path file : files) {
      List<String> names = namesIn(file, dialect);
      if (!names.equals(inference.names)) {
        throw new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT,
            "%s has the columns %s, but %s has %s"
                .formatted(file, names, files.getFirst(), inference.names));
      }
      inference.observe(file);
    }
    return IntStream.range(0, inference.names.size()).mapToObj(inference::field).toList();
  }

  private static List<String> namesIn(Path file, Dialect dialect) {
    try (Lines lines = Lines.open(file, dialect, List.of())) {
      Line first = lines.next();
      if (first == null) {
        throw new StowageException(
            SqlState.BAD_COPY_FILE_FORMAT, file + " is empty, so its columns are unknown");
      }
      List<String> names = new ArrayList<>();
      for (String cell : first.cells()) {
        boolean named = dialect.header() && cell != null && !cell.isBlank();
        names.add(
            named
                ? new String(Line.bytesOf(Objects.requireNonNull(cell)), StandardCharsets.UTF_8)
                    .strip()
                : "column" + (names.size() + 1));
      }
      return names;
    }
  }

  private void observe(Path file) {
    try (Lines lines = Lines.open(file, dialect, names)) {
      if (dialect.header()) {
        lines.next();
      }
      for (Line line = lines.next(names); line != null; line = lines.next(names)) {
        for (int c = 0; c < names.size(); c++) {
          String cell = line.cells().get(c);
          if (cell != null) {
            suitable
                .computeIfAbsent(c, _ -> new ArrayList<>(CANDIDATES))
                .removeIf(candidate -> !candidate.suits(cell));
          }
        }
      }
    }
  }

  private Field field(int column) {
    List<Candidate> left = suitable.getOrDefault(column, List.of());
    return new Field(names.get(column), left.isEmpty() ? DataType.TEXT : left.getFirst().type());
  }
}
