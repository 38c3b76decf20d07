package io.stowage.coordinator.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.stowage.columns.codec.BlockCodec;
import io.stowage.coordinator.adaptive.ExecutedPlanOutput;
import io.stowage.coordinator.reply.RowPageCodec;
import io.stowage.model.table.Field;
import io.stowage.model.table.WorkerId;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.protocol.engine.EncodedResultRows;
import io.stowage.protocol.engine.ResultRowFormat;
import io.stowage.protocol.link.TaskFaultException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ResumableResultReaderTest {
  private static final List<Field> FIELDS =
      List.of(new Field("a", DataType.TEXT), new Field("b", DataType.TEXT));
  private static final ExecutedPlanOutput.Rows RESULT =
      new ExecutedPlanOutput.Rows(FIELDS, List.of(), (_, lost) -> lost);

  /** Stands for the loss of all the rows from there on. */
  private static final String LOST = "lost";

  @TempDir Path folder;

  private final List<String> received = new ArrayList<>();

  static List<ResultRowFormat> forms() {
    return List.of(ResultRowFormat.VALUES, new ResultRowFormat.Blocks());
  }

  @ParameterizedTest
  @MethodSource("forms")
  void eachRowIsSentAsOftenAsTheResultHasIt(ResultRowFormat form) {
    read(form, 2, "b a b d lost", "a b c b a b d", "a b c b a b d");

    assertThat(received).containsExactly("b", "a", "b", "d", "c", "a", "b");
  }

  @Test
  void aSubstituteThatChangesItsOrderIsComparedAgain() {
    read(
        ResultRowFormat.VALUES,
        2,
        "a b lost",
        "c a d b e f",
        "c a b d e f",
        "f e d c b a",
        "f e d c b a");

    assertThat(received).containsExactly("a", "b", "c", "f", "e", "d");
  }

  @Test
  void nothingMoreIsSentIfTheSubstituteLacksARowThatWasSent() {
    assertThatThrownBy(() -> read(ResultRowFormat.VALUES, 2, "a a lost", "c a b"))
        .hasMessageContaining(LOST);

    assertThat(received).containsExactly("a", "a");
  }

  @Test
  void manyFingerprintsGoThroughFilesThatAreDeleted() {
    String again = numbers(IntStream.range(0, 400_000).map(i -> 399_999 - i));

    read(
        ResultRowFormat.VALUES, 1000, numbers(IntStream.range(0, 350_000)) + " lost", again, again);

    assertThat(received.size()).isEqualTo(400_000).isEqualTo(new HashSet<>(received).size());
    assertThat(folder).isEmptyDirectory();
  }

  private static String numbers(IntStream values) {
    return values.mapToObj(Integer::toString).collect(Collectors.joining(" "));
  }

  /** Each reading gives the rows that one opening of a result finds. */
  private void read(ResultRowFormat form, int pageRows, String... readings) {
    Iterator<String> next = List.of(readings).iterator();
    try (var reader =
        new ResumableResultReader(
            RESULT,
            form,
            _ ->
                Lists.partition(Splitter.on(' ').splitToList(next.next()), pageRows).stream()
                    .map(rows -> page(rows, form))
                    .iterator(),
            () -> RESULT,
            folder)) {
      reader.forEachRemaining(
          page ->
              rowsOf(page, form)
                  .forEach(row -> received.add(FIELDS.getLast().format(row.getLast()))));
    }
  }

  private static EncodedResultRows page(List<String> rows, ResultRowFormat form) {
    if (rows.contains(LOST)) {
      throw TaskFaultException.lost(new WorkerId("w0"), LOST, null);
    }
    return RowPageCodec.encode(
            FIELDS,
            rows.stream().map(text -> List.<Value>of(Value.NULL, new Value.Text(text))).toList(),
            form)
        .findFirst()
        .orElseThrow();
  }

  private static List<List<Value>> rowsOf(EncodedResultRows page, ResultRowFormat form) {
    if (form instanceof ResultRowFormat.Values) {
      return RowPageCodec.decode(FIELDS, page);
    }
    List<DataType> types = FIELDS.stream().map(Field::type).toList();
    List<List<Value>> rows = new ArrayList<>();
    page.forEach(
        (bytes, from, length) ->
            rows.addAll(new BlockCodec(types).decode(bytes, from, length).toRows(types)));
    return rows;
  }
}
