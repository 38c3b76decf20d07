package io.stowage.columns.codec;

import io.stowage.columns.vector.CodeRange;
import io.stowage.columns.vector.VectorArena;

/** Encodes 32-bit codes, in frames or with the entropy coder. */
final class CodeSequenceCodec {
  /** An entropy coder's tables cost more than they save on fewer bytes than this. */
  private static final int FEWEST_BYTES_FOR_ENTROPY = 96;

  private CodeSequenceCodec() {}

  /** Writes at least one code. */
  static void write(int[] codes, int count, PageOutput out) {
    write(codes, count, CodeRange.of(codes, count), out);
  }

  static void write(int[] codes, int count, CodeRange range, PageOutput out) {
    EncodingHistory history = out.history();
    FramePlan plan =
        history == null
            ? FramePlan.of(codes, count, range, out)
            : history.plan(codes, count, range, out);
    int start = out.position();
    out.writeFlag(false);
    FrameEncoder.write(codes, count, plan, out);
    int framed = out.position() - start;
    if (out.allows(CodingLevel.ENTROPY) && framed >= FEWEST_BYTES_FOR_ENTROPY) {
      EntropyEncoder encoder = EntropyEncoder.of(codes, count, plan, out.scratch());
      // Entropy coding takes several times as long to decode, so it must save a thirtieth.
      if (encoder.expectedBytes() < framed - framed / 30) {
        out.rewind(start);
        out.writeFlag(true);
        encoder.write(out);
      }
    }
  }

  static int[] read(int count, PageInput in, VectorArena arena) {
    int[] codes = arena.ints(count);
    if (in.readFlag()) {
      EntropyDecoder.read(codes, count, in);
    } else {
      FrameDecoder.read(codes, count, in);
    }
    return codes;
  }

  /** Reads codes, and makes sure that they are from zero to {@code maxCode}. */
  static int[] read(int count, int maxCode, PageInput in, VectorArena arena) {
    int[] codes = read(count, in, arena);
    CodeRange range = CodeRange.of(codes, count);
    if (range.least() < 0 || range.most() > maxCode) {
      throw PageInput.corrupt("a code is beyond its bounds");
    }
    return codes;
  }
}
