package io.stowage.storage.format;

import io.stowage.columns.codec.Prediction;
import io.stowage.storage.encoding.ByteSink;
import io.stowage.storage.encoding.ByteSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Describes a column chunk, which is one field's pages in one row group. They lie one after the
 * other, behind the chunk's dictionary if it has one.
 *
 * @param prediction applies to the pages that hold numbers or codes, if the source's page does too
 */
public record ChunkDescriptor(
    Optional<Dictionary> dictionary,
    Optional<Prediction> prediction,
    List<ChecksummedRange> pages) {

  /**
   * A page of distinct texts.
   *
   * @param codedPages this many of the first pages hold positions in it, as BIGINTs
   */
  public record Dictionary(ChecksummedRange page, int entries, int codedPages) {}

  public boolean isCoded(int page) {
    return dictionary.isPresent() && page < dictionary.get().codedPages();
  }

  void write(ByteSink out) {
    out.putVarint(pages.getFirst().position());
    out.putVarint(Prediction.toNumber(prediction));
    out.putVarint(dictionary.map(Dictionary::codedPages).orElse(0));
    if (dictionary.isPresent()) {
      out.putVarint(dictionary.get().entries());
      dictionary.get().page().write(out);
    }
    for (ChecksummedRange page : pages) {
      out.putVarint(page.length());
      out.putInt(page.checksum());
    }
  }

  static ChunkDescriptor read(int pageCount, ByteSource in) {
    long position = in.takeVarint();
    Optional<Prediction> prediction = Prediction.fromNumber(in.takeCount());
    int codedPages = in.takeCount();
    Optional<Dictionary> dictionary = Optional.empty();
    if (codedPages > 0) {
      int entries = in.takeCount();
      dictionary = Optional.of(new Dictionary(ChecksummedRange.read(in), entries, codedPages));
    }
    List<ChecksummedRange> pages = new ArrayList<>(pageCount);
    for (int page = 0; page < pageCount; page++) {
      pages.add(new ChecksummedRange(position, in.takeCount(), in.takeInt()));
      position = pages.getLast().end();
    }
    return new ChunkDescriptor(dictionary, prediction, pages);
  }
}
