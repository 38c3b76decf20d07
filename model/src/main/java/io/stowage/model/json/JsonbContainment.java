package io.stowage.model.json;

import io.stowage.model.limit.RowSizeAndCancellationGuard;
import java.util.Arrays;

/** The operators {@code @>} and {@code ?}, for normalized texts. */
public final class JsonbContainment {
  private JsonbContainment() {}

  /** Only at the top does an array contain a bare scalar. */
  public static boolean contains(JsonSpan whole, JsonSpan part) {
    return (whole.isArray() && part.isScalar())
        ? hasElement(whole, part, 0)
        : covers(whole, part, 0);
  }

  /** Whether a text is a key of an object, a string in an array, or the string itself. */
  public static boolean hasLabel(JsonSpan json, byte[] text, int from, int to) {
    for (JsonMembers members = json.members(); members.next(); ) {
      if (members.label().spells(text, from, to)) {
        return true;
      }
    }
    return json.spells(text, from, to);
  }

  private static boolean covers(JsonSpan whole, JsonSpan part, int depth) {
    if (part.isScalar()) {
      return whole.isScalar() && areEqualScalars(whole, part);
    }
    if (whole.first() != part.first()) {
      return false;
    }
    JsonMembers fields = whole.members();
    for (JsonMembers wanted = part.members(); wanted.next(); ) {
      boolean found =
          part.isArray()
              ? hasElement(whole, wanted.value(), depth)
              : advanceTo(wanted.key(), fields)
                  && covers(fields.value(), wanted.value(), JsonText.deeper(depth));
      if (!found) {
        return false;
      }
    }
    return true;
  }

  /** Both objects have their keys in one order, and spell them alike. */
  private static boolean advanceTo(JsonSpan key, JsonMembers fields) {
    while (fields.next()) {
      if (JsonbWriter.compareKeys(fields.key(), key) == 0) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasElement(JsonSpan array, JsonSpan part, int depth) {
    RowSizeAndCancellationGuard.checkCancelled();
    for (JsonMembers elements = array.members(); elements.next(); ) {
      if (covers(elements.value(), part, JsonText.deeper(depth))) {
        return true;
      }
    }
    return false;
  }

  private static boolean areEqualScalars(JsonSpan a, JsonSpan b) {
    return Arrays.equals(a.bytes, a.from, significantEnd(a), b.bytes, b.from, significantEnd(b));
  }

  /** Where a scalar ends, but for the zeros that end a number's fraction. */
  private static int significantEnd(JsonSpan scalar) {
    int end = scalar.to;
    for (int point = scalar.from; !scalar.isString() && point < end; point++) {
      if (scalar.bytes[point] == '.') {
        while (scalar.bytes[end - 1] == '0') {
          end--;
        }
        return end == point + 1 ? point : end;
      }
    }
    return end;
  }
}
