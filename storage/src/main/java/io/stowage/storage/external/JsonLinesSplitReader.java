package io.stowage.storage.external;

import io.stowage.columns.vector.ArrayVectors;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.TextVectorBuilder;
import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import io.stowage.model.external.ExternalColumn;
import io.stowage.model.external.ExternalSource;
import io.stowage.model.external.ExternalSplit;
import io.stowage.model.external.FileColumnNames;
import io.stowage.model.json.JsonMembers;
import io.stowage.model.json.JsonSpan;
import io.stowage.model.type.ArrayType;
import io.stowage.model.type.ArrayWriter;
import io.stowage.model.type.DataType;
import io.stowage.storage.objectstore.ObjectReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the lines of JSON that start within a split. Each wanted key is read as text, or as an
 * array of texts, and is cast afterwards.
 */
final class JsonLinesSplitReader implements FileColumnReader {
  private static final int MOST_REMEMBERED_KEYS = 4096;
  private static final int UNWANTED = -1;

  /** A key, and the position of its column among those that are wanted. */
  private record KnownKey(JsonSpan name, int column, boolean isExact) {}

  private final String url;
  private final ExternalSource source;
  private final List<ExternalColumn> wanted;
  private final boolean[] isOfFolder;
  private final List<String> ofFolders;
  private final JsonLineReader lines;
  private final CsvObjectText file;

  /**
   * The keys at the start of the file. They are needed only if one is spelled unlike its column.
   */
  private @Nullable List<String> sampledKeys;

  private final Map<String, KnownKey> keys = new HashMap<>();

  /** Most lines have the keys of the line before them, in the same order. */
  private final List<KnownKey> lastKeys = new ArrayList<>();

  /** Present in the split that starts the file, which answers for the keys of all its lines. */
  private final Optional<JsonKeyCheck> keyCheck;

  private final ArrayWriter array = new ArrayWriter();

  JsonLinesSplitReader(
      ObjectReader object,
      ExternalSplit split,
      ExternalSource source,
      List<ExternalColumn> wanted) {
    CsvObjectText text = JsonLineReader.textOf(object);
    this.url = text.url();
    this.source = source;
    this.file = text;
    this.wanted = wanted;
    this.ofFolders =
        namesOf(split.file().constants().keySet().stream().map(source.columns()::get).toList());
    this.isOfFolder = new boolean[wanted.size()];
    for (int c = 0; c < wanted.size(); c++) {
      isOfFolder[c] =
          split.file().constants().containsKey(source.columns().indexOf(wanted.get(c)))
              && !source.storedNames().contains(wanted.get(c).name());
    }
    if (!text.isSplittable() && (split.offset() > 0 || split.end() < text.size())) {
      throw new StowageException(SqlState.FALSE_FILE_CLAIM, url + " is compressed, and was split");
    }
    long from = text.lineStartFrom(split.offset());
    long to = text.lineStartFrom(split.end());
    text.expect(from, to);
    this.lines = new JsonLineReader(text, from, to);
    this.keyCheck =
        split.offset() == 0
            ? Optional.of(new JsonKeyCheck(source, split.file(), text, to, this::columnNameOf))
            : Optional.empty();
  }

  @Override
  public Optional<DataType> typeOf(int column) {
    return Optional.of(
            wanted.get(column).type() instanceof ArrayType ? ArrayType.OF_TEXT : DataType.TEXT)
        .filter(_ -> !isOfFolder[column]);
  }

  @Override
  public @Nullable Batch next() {
    List<JsonSpan> objects = lines.next();
    if (objects.isEmpty()) {
      keyCheck.ifPresent(JsonKeyCheck::finish);
      return null;
    }
    keyCheck.ifPresent(check -> check.look(objects));
    List<TextVectorBuilder> columns =
        wanted.stream().map(_ -> new TextVectorBuilder(objects.size())).toList();
    JsonSpan[] values = new JsonSpan[wanted.size()];
    for (JsonSpan object : objects) {
      Arrays.fill(values, null);
      int position = 0;
      for (JsonMembers fields = object.members(); fields.next(); position++) {
        KnownKey key = knownKeyOf(fields.key(), position);
        if (key.column() != UNWANTED && (key.isExact() || values[key.column()] == null)) {
          values[key.column()] = fields.value();
        }
      }
      for (int c = 0; c < values.length; c++) {
        if (values[c] == null || values[c].isNull()) {
          columns.get(c).appendNull();
        } else {
          append(values[c], wanted.get(c), columns.get(c));
        }
      }
    }
    return Batch.of(
        objects.size(),
        IntStream.range(0, values.length)
            .filter(c -> !isOfFolder[c])
            .mapToObj(c -> columns.get(c).build())
            .toList());
  }

  private KnownKey knownKeyOf(JsonSpan key, int position) {
    if (position < lastKeys.size()) {
      JsonSpan last = lastKeys.get(position).name();
      if (key.spells(last.bytes(), last.from(), last.to())) {
        return lastKeys.get(position);
      }
    }
    if (keys.size() == MOST_REMEMBERED_KEYS) {
      keys.clear();
    }
    KnownKey known = keys.computeIfAbsent(key.unquoted().toString(), this::lookUp);
    if (position < lastKeys.size()) {
      lastKeys.set(position, known);
    } else if (position < MOST_REMEMBERED_KEYS) {
      lastKeys.add(known);
    }
    return known;
  }

  /** Fails for a key that planning has not seen, unless the query has listed its columns. */
  private KnownKey lookUp(String key) {
    String name = columnNameOf(key);
    if (source.sampled()
        && !source.storedNames().contains(name)
        && !namesOf(source.columns()).contains(name)) {
      throw new StowageException(
          SqlState.FALSE_FILE_CLAIM, url + " has a key that the sampled lines lack");
    }
    return new KnownKey(
        JsonSpan.ofCharacters(key), namesOf(wanted).indexOf(name), name.equals(key));
  }

  /** Another file may spell a column otherwise, but two keys of one file are two columns. */
  private String columnNameOf(String key) {
    if (source.isOfCopy()) {
      // The table has no column for the second, and a line's exact spelling goes first.
      return new FileColumnNames(namesOf(source.columns())).respell(List.of(key)).getFirst();
    }
    FileColumnNames known =
        new FileColumnNames(
            Stream.concat(
                    source.storedNames().stream(),
                    namesOf(source.columns()).stream().filter(name -> !ofFolders.contains(name)))
                .distinct()
                .toList());
    if (known.respell(List.of(key)).getFirst().equals(key)) {
      return key;
    }
    sampledKeys = sampledKeys == null ? ExternalFileSummary.sampledKeys(file) : sampledKeys;
    List<String> own = Stream.concat(sampledKeys.stream(), Stream.of(key)).distinct().toList();
    return known.respell(own).get(own.indexOf(key));
  }

  private static List<String> namesOf(List<ExternalColumn> columns) {
    return columns.stream().map(ExternalColumn::name).toList();
  }

  private void append(JsonSpan value, ExternalColumn column, TextVectorBuilder out) {
    DataType type = column.type();
    if (column.guessed()
        && !JsonLineTypes.union(type, JsonLineTypes.of(value).orElse(type)).equals(type)) {
      throw new StowageException(
          SqlState.FALSE_FILE_CLAIM,
          "%s has a value of \"%s\" that is no %s, unlike the sampled ones"
              .formatted(url, column.name(), type));
    }
    if (!(type instanceof ArrayType(DataType element))) {
      JsonSpan text = textOf(value, type);
      out.append(text.bytes(), text.from(), text.to());
      return;
    }
    if (!value.isArray()) {
      throw new StowageException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "%s has a value of \"%s\" that is no array".formatted(url, column.name()));
    }
    for (JsonMembers elements = value.members(); elements.next(); ) {
      JsonSpan text = textOf(elements.value(), element);
      if (elements.value().isNull()) {
        array.addNull();
      } else {
        array.addString(text.bytes(), text.from(), text.to());
      }
    }
    ArrayVectors.finishRow(array.buffer(), out);
  }

  private static JsonSpan textOf(JsonSpan value, DataType type) {
    return type.isJson() ? value : value.unquoted();
  }

  @Override
  public boolean rowsMayLackColumns() {
    return true;
  }

  @Override
  public long position() {
    return 0;
  }

  @Override
  public long retainedBytes() {
    return lines.retainedBytes();
  }

  @Override
  public void close() {
    lines.close();
  }
}
