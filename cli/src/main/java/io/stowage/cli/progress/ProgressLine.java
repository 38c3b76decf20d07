package io.stowage.cli.progress;

import com.google.common.base.Ascii;
import java.io.PrintWriter;

/**
 * The last line of a terminal, which is drawn again and again and then erased. Safe for many
 * threads.
 */
public final class ProgressLine implements AutoCloseable {
  private static final int BAR_WIDTH = 20;

  /** A longer line could wrap, and then could not be erased. */
  private static final int MOST_CHARACTERS = 79;

  private final PrintWriter terminal;
  private final boolean visible;
  private String shown = "";

  /** A line that is not {@code visible} draws nothing, which suits output to a file or a pipe. */
  public ProgressLine(PrintWriter terminal, boolean visible) {
    this.terminal = terminal;
    this.visible = visible;
  }

  public boolean isVisible() {
    return visible;
  }

  /** Draws a line such as {@code [##### ] 25% 1,200 rows scanned}. */
  public synchronized void show(int percent, String remark) {
    int filled = BAR_WIDTH * percent / 100;
    String line =
        "[%s%s] %3d%% %s"
            .formatted(
                "#".repeat(filled),
                " ".repeat(BAR_WIDTH - filled),
                percent,
                remark.replaceAll("\\p{Cntrl}", " "));
    draw(Ascii.truncate(line, MOST_CHARACTERS, "..."));
  }

  /** Prints a lasting line to another stream of the same terminal, above this one. */
  public synchronized void printAbove(PrintWriter out, String text) {
    String kept = shown;
    draw("");
    out.println(text);
    draw(kept);
  }

  /** Erases the line. It may be shown again afterwards. */
  @Override
  public synchronized void close() {
    draw("");
  }

  private void draw(String line) {
    if (visible && !line.equals(shown)) {
      terminal.print("\r" + " ".repeat(shown.length()) + "\r" + line);
      terminal.flush();
      shown = line;
    }
  }
}
