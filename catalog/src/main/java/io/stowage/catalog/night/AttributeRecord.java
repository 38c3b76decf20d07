package io.stowage.catalog.night;

import io.stowage.catalog.schema.ObjectAttribute;
import java.util.List;
import java.util.Optional;

/**
 * What one night has done to one attribute of an object.
 *
 * @param original the value before the night first set it
 * @param left the value that the night has given it last. Any other is somebody else's.
 */
record AttributeRecord(
    long night,
    long object,
    ObjectAttribute attribute,
    Optional<String> original,
    Optional<String> left,
    List<Setting> settings) {
  /** The value that one step asks for. */
  record Setting(long step, Optional<String> value) {}
}
