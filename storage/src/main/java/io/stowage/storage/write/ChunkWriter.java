package io.stowage.storage.write;

import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.HybridRuns;
import io.stowage.storage.encoding.Lz4;
import io.stowage.storage.format.Bounds;
import io.stowage.storage.format.Chunk;
import io.stowage.storage.format.Extent;
import io.stowage.storage.format.Form;
import io.stowage.storage.format.Page;
import io.stowage.storage.format.ParquetMetadata;
import io.stowage.storage.statistics.FieldObserver;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Encodes one field's pages, and buffers them until their row group is complete. */
final class ChunkWriter {
  /** The heap that a page takes besides its body. */
  private static final int PAGE_OVERHEAD = 256;

  private static final int LEAST_COMPRESSED_BYTES = 256;
  private static final double WORST_RATIO = 0.6;

  /** After a page that does not compress well, compression is skipped for this many pages. */
  private static final int PAGES_BETWEEN_TRIES = 15;

  private final DataType type;
  private final Form form;
  private final FieldObserver observer;
  private final Scratch scratch;
  private final Optional<Dictionary> dictionary;
  private final List<Held> pages = new ArrayList<>();
  private boolean dictionaryPays = true;
  private boolean anyCompressed;
  private int pagesUntilTry;
  private long heldBytes;

  /** An encoded page that has no position in the file yet. */
  private record Held(Page page, ByteBuffer body) {}

  ChunkWriter(DataType type, FieldObserver observer, Scratch scratch) {
    this.type = type;
    this.form = Form.of(type);
    this.observer = observer;
    this.scratch = scratch;
    this.dictionary = Dictionary.of(form);
  }

  void addPage(Vector vector) {
    Vector present = scratch.withoutNulls(vector);
    int nulls = vector.size() - present.size();
    scratch.levels.truncate(0);
    scratch.values.truncate(0);
    HybridRuns.encodeLevels(nulls == 0 ? null : vector.nulls(), vector.size(), scratch.levels);

    Optional<Vector> coded = encodeCodes(present);
    Page.Coding coding = Page.Coding.CODES;
    if (coded.isEmpty()) {
      coding = ValueEncoder.encode(form, present, scratch);
      observer.candidates(present);
    }
    Bounds bounds = Extremes.of(type, coded.orElse(present), nulls, present.size());
    observer.page(present, bounds);
    Held page = hold(coding, coded.isEmpty() && compresses(coding), bounds);
    pages.add(page);
    heldBytes += page.body().capacity() + PAGE_OVERHEAD;
  }

  /**
   * Encodes the page with the dictionary if that saves space, and then returns a vector with the
   * same minimum and maximum.
   */
  private Optional<Vector> encodeCodes(Vector present) {
    if (dictionary.isEmpty() || !dictionaryPays || present.size() == 0) {
      return Optional.empty();
    }
    long[] codes = scratch.numbers(present.size());
    dictionaryPays = dictionary.get().tryEncode(present, codes);
    if (!dictionaryPays) {
      return Optional.empty();
    }
    HybridRuns.encodeCodes(codes, present.size(), dictionary.get().entries(), scratch.values);
    return Optional.of(dictionary.get().reduce(present, codes));
  }

  /** Compresses the values if the saving is worth decompressing them in every scan. */
  private boolean compresses(Page.Coding coding) {
    int raw = scratch.values.size();
    boolean packed = form == Form.BOOLEAN || (form != Form.TEXT && coding == Page.Coding.DELTA);
    if (packed || raw < LEAST_COMPRESSED_BYTES || pagesUntilTry-- > 0) {
      return false;
    }
    Lz4.compress(scratch.values, scratch.compressed);
    boolean pays = scratch.compressed.size() <= raw * WORST_RATIO;
    pagesUntilTry = pays ? 0 : PAGES_BETWEEN_TRIES;
    anyCompressed |= pays;
    return pays;
  }

  private Held hold(Page.Coding coding, boolean compressed, Bounds bounds) {
    ByteSink levels = scratch.levels;
    ByteSink values = compressed ? scratch.compressed : scratch.values;
    ByteBuffer body =
        ByteBuffer.allocate(levels.size() + values.size())
            .put(levels.array(), 0, levels.size())
            .put(values.array(), 0, values.size());
    Extent extent =
        new Extent(0, body.capacity(), Extent.checksumOf(body.array(), 0, body.capacity()));
    return new Held(
        new Page(extent, coding, levels.size(), compressed ? scratch.values.size() : 0, bounds),
        body);
  }

  long retainedBytes() {
    return heldBytes + (dictionary.isPresent() ? dictionary.get().retainedBytes() : 0);
  }

  Chunk writeTo(Output out) {
    Optional<Page> entries =
        dictionary
            .filter(used -> used.entries() > 0)
            .map(used -> write(dictionaryPage(used.values()), out));
    List<Page> written = new ArrayList<>();
    pages.forEach(page -> written.add(write(page, out)));
    return new Chunk(entries, written);
  }

  /** Unlike a data page, a dictionary must be compressed if anything else in its chunk is. */
  private Held dictionaryPage(Vector entries) {
    observer.candidates(entries);
    scratch.levels.truncate(0);
    scratch.values.truncate(0);
    ValueEncoder.encodePlain(form, entries, scratch.values);
    if (anyCompressed) {
      Lz4.compress(scratch.values, scratch.compressed);
    }
    boolean compressed = anyCompressed || compresses(Page.Coding.DICTIONARY);
    return hold(Page.Coding.DICTIONARY, compressed, Bounds.unknown(0, entries.size()));
  }

  private Page write(Held held, Output out) {
    out.write(ParquetMetadata.header(type, held.page()));
    Page placed = held.page().at(out.position());
    out.write(held.body().array());
    return placed;
  }
}
