package io.stowage.storage.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.stowage.columns.codec.CodingLevel;
import io.stowage.columns.vector.Batch;
import io.stowage.columns.vector.LongVector;
import io.stowage.columns.vector.VectorArena;
import io.stowage.columns.vector.VectorForms;
import io.stowage.model.layout.RoutingInterval;
import io.stowage.model.stage.Stage;
import io.stowage.model.stage.WriteDestination;
import io.stowage.model.table.DataFile;
import io.stowage.model.type.DataType;
import io.stowage.model.type.Value;
import io.stowage.storage.fixture.FileStoreFixture;
import io.stowage.storage.fixture.RandomRowGenerator;
import io.stowage.storage.fixture.RecordedRows;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

/** Other workers compute copies of a file, which must come out equal. */
class FileRecipeTest {
  private static final List<WriteDestination> WHOLE =
      List.of(FileStoreFixture.destination(RoutingInterval.ALL, 0));

  @Property(tries = 24, shrinking = ShrinkingMode.OFF)
  void aReplayWritesTheSameFilesWhateverItsBatchesMemoryAndLoad(@ForAll long seed)
      throws IOException {
    Random random = new Random(seed);
    boolean recorded = random.nextInt(4) == 0;
    List<DataType> types = recorded ? RecordedRows.TYPES : RandomRowGenerator.TYPES;
    Batch rows =
        recorded
            ? Batch.ofRows(types, RecordedRows.first(RecordedRows.COUNT))
            : RandomRowGenerator.batch(random, types, 1 + random.nextInt(14_000));
    assertReplays(
        types, rows, random, random.nextBoolean() ? Long.MAX_VALUE : 1L << random.nextInt(10, 21));
  }

  @Property(tries = 5, shrinking = ShrinkingMode.OFF)
  void pagesOfLongTextsAndFullDictionariesEndAtTheSameRows(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<DataType> types = List.of(DataType.TEXT);
    List<List<Value>> rows =
        IntStream.range(0, 5000)
            .mapToObj(
                i ->
                    List.of(
                        i % 9 == 0
                            ? Value.NULL
                            : (Value) new Value.Text("ab".repeat(random.nextInt(1 + i / 4)))))
            .toList();
    assertReplays(types, Batch.ofRows(types, rows), random, Long.MAX_VALUE);
  }

  @Test
  void aReplayWithMoreRowsFails() throws IOException {
    Stage.FieldsAndLayout shape = FileStoreFixture.shape(List.of(DataType.BIGINT));
    try (FileStoreFixture first = new FileStoreFixture();
        FileStoreFixture second = new FileStoreFixture();
        TableWriter replay =
            second
                .writer(shape, WHOLE)
                .replaying(
                    first.writeAll(shape, WHOLE, List.of(Batch.of(1, LongVector.of(1)))).files())) {
      assertThatThrownBy(() -> replay.write(Batch.of(2, LongVector.of(1, 2))))
          .hasMessageContaining("its first run did not have");
    }
  }

  private static void assertReplays(List<DataType> types, Batch rows, Random random, long memory)
      throws IOException {
    Stage.FieldsAndLayout shape = FileStoreFixture.shape(types);
    CodingLevel[] levels = CodingLevel.values();
    try (FileStoreFixture first = new FileStoreFixture();
        FileStoreFixture second = new FileStoreFixture();
        TableWriter writer =
            first.writer(shape, WHOLE).following(() -> levels[random.nextInt(levels.length)]);
        TableWriter replay = second.writer(shape, WHOLE)) {
      writer.limitMemory(memory);
      List<WrittenFile> written = write(writer, rows, random);
      List<WrittenFile> copies =
          write(
              replay.replaying(
                  written.stream()
                      .map(
                          each ->
                              new WrittenFile(
                                  each.file(),
                                  each.destination(),
                                  FileRecipe.fromBytes(each.recipe().toBytes())))
                      .toList()),
              rows,
              random);
      assertThat(copies).isEqualTo(written);
      List<List<Value>> read = new ArrayList<>();
      for (WrittenFile copy : copies) {
        read.addAll(second.read(shape, copy.file()));
      }
      FileStoreFixture.assertSameRows(read, rows.toRows(types));
      DataFile last = written.getLast().file();
      assertThat(second.synced(last)).hasSameBinaryContentAs(first.synced(last));
    }
  }

  private static List<WrittenFile> write(TableWriter writer, Batch rows, Random random) {
    VectorArena arena = VectorArena.reusing();
    for (Batch batch : RandomRowGenerator.cut(random, rows)) {
      writer.write(VectorForms.vary(batch, random, arena));
      arena.recycle();
    }
    return writer.finish().files();
  }
}
