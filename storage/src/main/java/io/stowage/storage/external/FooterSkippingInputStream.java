package io.stowage.storage.external;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Text without its last lines. Lines of nothing but spaces and delimiters are not counted. */
final class FooterSkippingInputStream extends ChunkedInputStream {
  private static final int LONGEST_FOOTER = 1 << 18;

  private final int lines;
  private final char delimiter;
  private final boolean isWholeText;
  private byte @Nullable [] held = new byte[0];
  private boolean passedAny;

  FooterSkippingInputStream(InputStream bytes, int lines, char delimiter, boolean isWholeText) {
    super(bytes);
    this.lines = lines;
    this.delimiter = delimiter;
    this.isWholeText = isWholeText;
  }

  @Override
  byte @Nullable [] nextChunk() throws IOException {
    byte[] before = held;
    if (before == null) {
      return null;
    }
    byte[] more = bytes.readNBytes(LONGEST_FOOTER);
    if (more.length == LONGEST_FOOTER) {
      held = more;
      passedAny |= before.length > 0;
      return before;
    }
    held = null;
    byte[] tail = Arrays.copyOf(before, before.length + more.length);
    System.arraycopy(more, 0, tail, before.length, more.length);
    return Arrays.copyOf(tail, footerStart(tail));
  }

  private int footerStart(byte[] tail) {
    int left = lines;
    boolean hasText = false;
    for (int at = tail.length - 1; at >= 0; at--) {
      if (tail[at] != '\n' && tail[at] != '\r') {
        hasText |= tail[at] != ' ' && tail[at] != delimiter;
      } else if (hasText) {
        hasText = false;
        if (--left == 0) {
          return at + 1;
        }
      }
    }
    if (passedAny || !isWholeText) {
      throw new StowageException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "skip_footer can leave out only %d kB".formatted(LONGEST_FOOTER >> 10));
    }
    return 0;
  }
}
