package io.stowage.storage.read;

import io.stowage.columns.vector.Vector;
import io.stowage.model.type.DataType;
import io.stowage.storage.encoding.ByteSource;
import io.stowage.storage.encoding.HybridRuns;
import io.stowage.storage.encoding.Lz4;
import io.stowage.storage.format.Chunk;
import io.stowage.storage.format.Form;
import io.stowage.storage.format.Page;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads one field's pages of one row group, in any order and only on demand. */
final class ChunkReader {
  /** The approximate heap size of one page's descriptor. */
  private static final int PAGE_ENTRY_BYTES = 192;

  private final Form form;
  private final Chunk chunk;
  private final Window window;
  private final DecodeSpace space;
  private @Nullable Vector dictionary;

  ChunkReader(DataType type, Chunk chunk, Window window, DecodeSpace space) {
    this.form = Form.of(type);
    this.chunk = chunk;
    this.window = window;
    this.space = space;
  }

  List<Page> pages() {
    return chunk.pages();
  }

  Vector read(int index) {
    Page page = chunk.pages().get(index);
    if (page.coding() == Page.Coding.CODES && dictionary == null) {
      dictionary = decode(chunk.dictionary().orElseThrow());
    }
    return decode(page);
  }

  long retainedBytes() {
    return (long) PAGE_ENTRY_BYTES * chunk.pages().size()
        + (dictionary == null ? 0 : dictionary.retainedBytes());
  }

  private Vector decode(Page page) {
    ByteSource body = window.verified(page.body(), chunk.end());
    ByteSource levels = new ByteSource(body.array(), body.skip(page.levelBytes()));
    boolean[] nulls =
        page.bounds().nulls() == 0 ? null : HybridRuns.decodeNulls(levels, page.rows());
    ValueDecoder decoder =
        new ValueDecoder(space, page.rows(), (int) page.bounds().values(), nulls);
    return switch (page.coding()) {
      case PLAIN, DICTIONARY -> decoder.plain(form, borrowed(page, body));
      case CODES -> decoder.coded(Objects.requireNonNull(dictionary), borrowed(page, body));
      case DELTA ->
          form == Form.TEXT
              ? decoder.packedTexts(owned(page, body))
              : decoder.packedIntegers(borrowed(page, body));
    };
  }

  /** A page's values, in an array that the next page will overwrite. */
  private ByteSource borrowed(Page page, ByteSource stored) {
    return page.isCompressed()
        ? expand(page, stored, space.bytes(page.expandedBytes() + ByteSource.SLACK))
        : stored;
  }

  /** A page's values, in an array of their own. */
  private static ByteSource owned(Page page, ByteSource stored) {
    if (page.isCompressed()) {
      return expand(page, stored, new byte[page.expandedBytes() + ByteSource.SLACK]);
    }
    int from = stored.position();
    return new ByteSource(
        Arrays.copyOfRange(stored.array(), from, from + page.storedBytes() + ByteSource.SLACK), 0);
  }

  private static ByteSource expand(Page page, ByteSource stored, byte[] target) {
    Lz4.decompress(stored, page.storedBytes(), target);
    return new ByteSource(target, 0);
  }
}
