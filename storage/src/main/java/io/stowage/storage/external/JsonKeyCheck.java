package io.stowage.storage.external;

import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalFile;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.FileColumnNames;
import io.stowage.model.json.JsonMembers;
import io.stowage.model.json.JsonSpan;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * Requires that some line of a JSON file has one of the table's columns, and for a COPY that each
 * column is in some line. The first line mostly settles that. If a whole split does not, the rest
 * of the file is searched.
 */
final class JsonKeyCheck {
  private static final int MOST_OTHER_KEYS = 20;

  private final ExternalSource source;
  private final ExternalFile file;
  private final CsvObjectText text;
  private final long endOfSplit;
  private final UnaryOperator<String> columnNameOf;
  private final Set<String> known = new HashSet<>();
  private final Set<String> required;
  private final Set<String> seen = new LinkedHashSet<>();
  private boolean hasRows;
  private boolean isSettled;

  JsonKeyCheck(
      ExternalSource source,
      ExternalFile file,
      CsvObjectText text,
      long endOfSplit,
      UnaryOperator<String> columnNameOf) {
    this.source = source;
    this.file = file;
    this.text = text;
    this.endOfSplit = endOfSplit;
    this.columnNameOf = columnNameOf;
    known.addAll(source.storedNames());
    source.columns().stream().map(ExternalColumn::name).forEach(known::add);
    required = Set.copyOf(source.requiredIn(file));
  }

  void look(List<JsonSpan> objects) {
    hasRows = true;
    for (int line = 0; line < objects.size() && !isSettled; line++) {
      int before = seen.size();
      for (JsonMembers fields = objects.get(line).members(); fields.next(); ) {
        add(fields.key().unquoted().toString());
      }
      isSettled =
          seen.size() > before
              && seen.containsAll(required)
              && seen.stream().anyMatch(known::contains);
    }
  }

  private void add(String key) {
    if (!seen.contains(key)) {
      String name = required.contains(key) ? key : columnNameOf.apply(key);
      if (known.contains(name) || seen.size() < MOST_OTHER_KEYS) {
        seen.add(name);
      }
    }
  }

  /** Call it when the split has ended. */
  void finish() {
    if (!isSettled && endOfSplit < text.size()) {
      try (var rest = new JsonLineReader(text, endOfSplit, text.size())) {
        for (List<JsonSpan> objects = rest.next();
            !objects.isEmpty() && !isSettled;
            objects = rest.next()) {
          look(objects);
        }
      }
    }
    if (hasRows && !isSettled) {
      source.requireColumns(file, seen);
      var _ = new FileColumnNames(known).respellFile(text.url(), List.copyOf(seen));
    }
  }
}
