package io.stowage.columns.row;

import io.stowage.columns.vector.TextEntryBuffer;
import io.stowage.columns.vector.TextVectorBuilder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Merges small dictionaries into one that has each text once. */
final class TextDictionaryMerger {
  private final IdentityHashMap<TextEntryBuffer, int[]> merged = new IdentityHashMap<>(4);
  private final Map<ByteBuffer, Integer> codes = new HashMap<>();
  private final TextVectorBuilder texts = new TextVectorBuilder(0);
  private @Nullable TextEntryBuffer dictionary;

  /** The new code of each entry. */
  int[] add(TextEntryBuffer entries) {
    return merged.computeIfAbsent(entries, this::recode);
  }

  private int[] recode(TextEntryBuffer entries) {
    int[] recoded = new int[entries.count()];
    for (int entry = 0; entry < recoded.length; entry++) {
      int from = entries.offsets()[entry];
      int to = entries.offsets()[entry + 1];
      recoded[entry] =
          codes.computeIfAbsent(
              ByteBuffer.wrap(entries.bytes(), from, to - from), _ -> texts.size());
      if (recoded[entry] == texts.size()) {
        texts.append(entries.bytes(), from, to);
      }
    }
    return recoded;
  }

  int entries() {
    return texts.size();
  }

  /** The number of dictionaries that were added, all of which this keeps alive. */
  int sources() {
    return merged.size();
  }

  /** The same object until a text is added, so that readers can keep what they computed for it. */
  TextEntryBuffer dictionary() {
    if (dictionary == null || dictionary.count() != texts.size()) {
      TextEntryBuffer built = texts.build().entries();
      dictionary = TextEntryBuffer.dictionary(built.bytes(), built.offsets(), built.count());
    }
    return dictionary;
  }
}
