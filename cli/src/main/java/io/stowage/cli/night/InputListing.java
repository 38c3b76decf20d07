package io.stowage.cli.night;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.stowage.coordinator.external.NightListing;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/**
 * The external files that a step has read, as its record keeps them.
 *
 * @param files by the hash of each one's {@linkplain NightListing#placeOf place}
 */
record InputListing(NavigableMap<Long, FileVersion> files) {
  private static final int BYTES_PER_FILE = 3 * Long.BYTES + 1;

  /** No file is of this kind. It stands before the texts of views, which end the bytes. */
  private static final byte VIEWS = 0;

  /** Contents can be compared only if they are of one kind. */
  record FileVersion(long version, byte kind, long contents) {}

  static long placeOf(String url) {
    return hashOf(NightListing.placeOf(url));
  }

  static InputListing of(Collection<ExternalInput.ListedFile> listed) {
    NavigableMap<Long, FileVersion> files = new TreeMap<>();
    for (ExternalInput.ListedFile file : Set.copyOf(listed)) {
      files.merge(
          placeOf(file.url()),
          new FileVersion(
              hashOf(file.url() + " " + file.version()),
              (byte) (file.contents() + " ").charAt(0),
              hashOf(file.contents())),
          (one, other) ->
              new FileVersion(
                  one.version + other.version,
                  (byte) Math.max(one.kind, other.kind),
                  one.contents + other.contents));
    }
    return new InputListing(files);
  }

  static InputListing parse(ByteString bytes) {
    NavigableMap<Long, FileVersion> files = new TreeMap<>();
    for (ByteBuffer in = bytes.substring(0, endOfFiles(bytes)).asReadOnlyByteBuffer();
        in.hasRemaining(); ) {
      files.put(in.getLong(), new FileVersion(in.getLong(), in.get(), in.getLong()));
    }
    return new InputListing(files);
  }

  /** The texts of the views through which the step has read files. */
  static List<String> viewTextsIn(ByteString bytes) {
    int start = Math.min(endOfFiles(bytes) + BYTES_PER_FILE, bytes.size());
    return Splitter.on('\0').omitEmptyStrings().splitToList(bytes.substring(start).toStringUtf8());
  }

  private static int endOfFiles(ByteString bytes) {
    int end = 0;
    while (end + BYTES_PER_FILE <= bytes.size() && bytes.byteAt(end + 2 * Long.BYTES) != VIEWS) {
      end += BYTES_PER_FILE;
    }
    return end;
  }

  ByteString toBytes(List<String> viewTexts) {
    ByteBuffer out = ByteBuffer.allocate(BYTES_PER_FILE * files.size());
    files.forEach(
        (place, file) ->
            out.putLong(place).putLong(file.version).put(file.kind).putLong(file.contents));
    ByteString bytes = ByteString.copyFrom(out.array());
    return viewTexts.isEmpty()
        ? bytes
        : bytes
            .concat(ByteString.copyFrom(new byte[BYTES_PER_FILE]))
            .concat(ByteString.copyFromUtf8(String.join("\0", viewTexts)));
  }

  InputListing without(Set<Long> places) {
    return new InputListing(
        new TreeMap<>(Maps.filterKeys(files, place -> !places.contains(place))));
  }

  Optional<String> changeSince(InputListing then) {
    if (!Maps.transformValues(files, FileVersion::version)
        .equals(Maps.transformValues(then.files, FileVersion::version))) {
      return Optional.of("its files have changed");
    }
    return Maps.difference(files, then.files).entriesDiffering().values().stream()
        .filter(both -> both.leftValue().kind == both.rightValue().kind)
        .findAny()
        .map(_ -> "its files may have changed, though their sizes and times have not");
  }

  /** The places that both have, with files that may differ. */
  Set<Long> changedSince(InputListing then) {
    return Maps.filterValues(
            Maps.difference(files, then.files).entriesDiffering(),
            both ->
                both.leftValue().version != both.rightValue().version
                    || both.leftValue().kind == both.rightValue().kind)
        .keySet();
  }

  static long hashOf(CharSequence text) {
    return Hashing.murmur3_128().hashString(text, UTF_8).asLong();
  }
}
