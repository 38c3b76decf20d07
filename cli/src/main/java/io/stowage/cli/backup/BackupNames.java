package io.stowage.cli.backup;

import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;

/** The names of a folder's backups, which sort in the order in which those were taken. */
final class BackupNames {
  static final Pattern PATTERN = Pattern.compile("\\d{8}T\\d{9}Z(-\\p{XDigit}{16})?");

  private static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssSSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  private BackupNames() {}

  /**
   * The time, unless a clock is or was wrong. Then it is the millisecond after the latest backup,
   * with the pin's random number, since a backup that overlaps this one would choose it too.
   */
  static String after(Optional<String> latest, Instant now, long pin) {
    return latest
        .map(name -> TIME.parse(name.split("-", 2)[0], Instant::from).plusMillis(1))
        .filter(now::isBefore)
        .map(earliest -> TIME.format(earliest) + "-" + HexFormat.of().toHexDigits(pin))
        .orElseGet(() -> TIME.format(now));
  }
}
