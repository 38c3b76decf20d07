package io.stowage.model.type;

import io.stowage.model.error.SqlState;
import io.stowage.model.error.StowageException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A time zone, named as PostgreSQL names them.
 *
 * <p>A session's zone decides how a TIMESTAMPTZ is read and written. It is {@linkplain #apply put
 * in force} while a statement is bound and while its rows are formatted. Plans never depend on
 * that: the binder writes the zone's name into every expression that needs it.
 */
public record SqlTimeZone(String name, ZoneRules rules) {
  public static final SqlTimeZone UTC = new SqlTimeZone("UTC", ZoneOffset.UTC.getRules());

  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final ScopedValue<SqlTimeZone> CURRENT = ScopedValue.newInstance();

  /** In this form of POSIX, a positive offset is west of Greenwich. */
  private static final Pattern POSIX_OFFSET =
      Pattern.compile("(?:[A-Za-z]{3,}|<[^<>]*>)?([+-]?)(\\d\\d?)(?::(\\d\\d))?(?::(\\d\\d))?");

  /** The usual abbreviations, each of which is a fixed number of minutes east of Greenwich. */
  private static final Map<String, Integer> ABBREVIATIONS =
      Stream.of(
              """
          z=0 zulu=0 ut=0 utc=0 uct=0 gmt=0 wet=0 bst=60 cet=60 met=60 cest=120 mest=120 eet=120 ist=120
          sast=120 eest=180 pkt=300 hkt=480 sgt=480 awst=480 jst=540 kst=540 acst=570 aest=600
          aedt=660 nzst=720 nzdt=780 brt=-180 adt=-180 nst=-210 ast=-240 edt=-240 est=-300 cdt=-300
          cst=-360 mdt=-360 mst=-420 pdt=-420 pst=-480 akdt=-480 akst=-540 hst=-600"""
                  .split("\\s"))
          .map(entry -> entry.split("=", 2))
          .collect(Collectors.toMap(entry -> entry[0], entry -> Integer.parseInt(entry[1])));

  /** PostgreSQL's other abbreviations of the usual form. Their offsets are not known here. */
  private static final Set<String> RARE_ABBREVIATIONS =
      Set.of(
          """
          acdt act aft almt amst amt anat arst art azot azst azt bdst bdt bnt bort bot brst btt cadt
          cast cct chut ckt clst clt cot cxt davt ddut east eat egst egt fet fjst fjt fkst fkt fnst
          fnt galt gamt gest get gft gilt gyt ict idt iot irkt irt jayt kdt kgst kgt kost krat lhdt
          lhst ligt lint lkt magt mart mawt mht mmt mpt must mut mvt myt ndt nft novt npt nut nzt
          omst pet pett pgt pht pkst pmdt pmst pont pwt pyst pyt ret sadt sct taht tft tjt tkt tmt
          tot trut tvt ulat uyst uyt uzst uzt vet vlat volt vut wadt wakt wast wat wdt wft wgst wgt
          xjt yakt yapt yekt"""
              .split("\\s"));

  /** MSK is Moscow's standard time, which was an hour later from 2011 to 2014. */
  private static final List<ZoneOffsetTransition> CHANGES_OF_MSK =
      List.of(
          ZoneOffsetTransition.of(
              LocalDateTime.of(2011, 3, 27, 2, 0), ZoneOffset.ofHours(3), ZoneOffset.ofHours(4)),
          ZoneOffsetTransition.of(
              LocalDateTime.of(2014, 10, 26, 2, 0), ZoneOffset.ofHours(4), ZoneOffset.ofHours(3)));

  private static final Set<String> OF_UNITED_STATES =
      Set.of("EST5EDT", "CST6CDT", "MST7MDT", "PST8PDT");

  /** The zones' rules are loaded only when a name is first looked up. */
  private static final class Regions {
    static final Map<String, String> BY_LOWER_CASE =
        ZoneId.getAvailableZoneIds().stream()
            .collect(Collectors.toMap(id -> id.toLowerCase(Locale.ROOT), id -> id));
  }

  /** The zone that is in force on this thread, or else UTC. */
  public static SqlTimeZone current() {
    return CURRENT.orElse(UTC);
  }

  /** Does some work with this zone in force. */
  public <T> T apply(Supplier<T> work) {
    return ScopedValue.where(CURRENT, this).call(work::get);
  }

  /** The zone of AT TIME ZONE or of a literal, where an abbreviation wins over a region's name. */
  public static SqlTimeZone named(String name) {
    return abbreviated(name).orElseGet(() -> ofSetting(name));
  }

  /** The zone of a session, or of its {@link #name}. Here CET is the region, with summer time. */
  public static SqlTimeZone ofSetting(String name) {
    if (name.isEmpty() || name.equalsIgnoreCase(UTC.name)) {
      return UTC;
    }
    return Optional.ofNullable(Regions.BY_LOWER_CASE.get(name.toLowerCase(Locale.ROOT)))
        .map(id -> new SqlTimeZone(id, rulesOf(id)))
        .or(() -> abbreviated(name))
        .or(() -> posix(name))
        .orElseThrow(
            () ->
                new StowageException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "time zone \"%s\" not recognized".formatted(name)));
  }

  /**
   * The zone that is so many seconds east of Greenwich, under the name that PostgreSQL gives it.
   */
  public static SqlTimeZone ofOffset(long seconds) {
    String east = DateTimeTextFormat.formatOffset(seconds);
    return ofSetting("<%s>%s%s".formatted(east, seconds < 0 ? "+" : "-", east.substring(1)));
  }

  /** Whether PostgreSQL knows this abbreviation, which is enough where a zone has no effect. */
  static boolean isAbbreviation(String word) {
    return abbreviated(word).isPresent()
        || RARE_ABBREVIATIONS.contains(word.toLowerCase(Locale.ROOT));
  }

  /**
   * The JDK takes EST5EDT for New York. But it has only the summer times of the whole country,
   * which before 1967 were those of the two wars.
   */
  private static ZoneRules rulesOf(String region) {
    ZoneRules rules = ZoneId.of(region).getRules();
    if (!OF_UNITED_STATES.contains(region)) {
      return rules;
    }
    IntPredicate isNational = year -> year >= 1967 || Set.of(1918, 1919, 1942, 1945).contains(year);
    return changing(
        rules.getTransitions().stream()
            .filter(change -> isNational.test(change.getDateTimeBefore().getYear()))
            .toList(),
        rules.getTransitionRules());
  }

  private static ZoneRules changing(
      List<ZoneOffsetTransition> changes, List<ZoneOffsetTransitionRule> afterwards) {
    ZoneOffset first = changes.getFirst().getOffsetBefore();
    return ZoneRules.of(first, first, List.of(), changes, afterwards);
  }

  private static Optional<SqlTimeZone> abbreviated(String name) {
    if (name.equalsIgnoreCase("msk")) {
      return Optional.of(new SqlTimeZone(name, changing(CHANGES_OF_MSK, List.of())));
    }
    return Optional.ofNullable(ABBREVIATIONS.get(name.toLowerCase(Locale.ROOT)))
        .map(minutes -> new SqlTimeZone(name, ZoneOffset.ofTotalSeconds(60 * minutes).getRules()));
  }

  private static Optional<SqlTimeZone> posix(String name) {
    Matcher parts = POSIX_OFFSET.matcher(name);
    if (!parts.matches()) {
      return Optional.empty();
    }
    int seconds = 0;
    for (int group = 2; group <= 4; group++) {
      seconds =
          60 * seconds + (parts.group(group) == null ? 0 : Integer.parseInt(parts.group(group)));
    }
    return seconds > ZoneOffset.MAX.getTotalSeconds()
        ? Optional.empty()
        : Optional.of(
            new SqlTimeZone(
                name,
                ZoneOffset.ofTotalSeconds(parts.group(1).equals("-") ? seconds : -seconds)
                    .getRules()));
  }

  /** A name for which {@link #named} gives this zone, as it does not for the region CET. */
  public String unambiguousName() {
    return !rules.isFixedOffset() && abbreviated(name).isPresent()
        ? Map.of(
                "WET",
                "Europe/Lisbon",
                "EET",
                "Europe/Athens",
                "CET",
                "Europe/Brussels",
                "MET",
                "Europe/Brussels")
            .getOrDefault(name, name)
        : name;
  }

  public boolean isUtc() {
    return rules.equals(UTC.rules);
  }

  /** Whether some date never came here, as 2011-12-30 in Samoa, which crossed the date line. */
  public boolean hasSkippedADay() {
    return rules.getTransitions().stream().anyMatch(change -> change.getDuration().toDays() > 0);
  }

  /** How many seconds the clocks are ahead of UTC at an instant. */
  public int offsetAt(long instant) {
    return rules
        .getOffset(Instant.ofEpochSecond(Math.floorDiv(instant, MICROS_PER_SECOND)))
        .getTotalSeconds();
  }

  /** What the clocks show at an instant. */
  public long toLocal(long instant) {
    return shifted(instant, offsetAt(instant));
  }

  /**
   * The instant at which the clocks show this time. As in PostgreSQL, a time that they skip or show
   * twice is taken as the later of its two possible instants.
   */
  public long fromLocal(long local) {
    LocalDateTime time =
        LocalDateTime.ofEpochSecond(Math.floorDiv(local, MICROS_PER_SECOND), 0, ZoneOffset.UTC);
    ZoneOffsetTransition change = rules.getTransition(time);
    // An abbreviation has its new offset already in the hour that was skipped.
    ZoneOffset offset =
        change == null || (change.isGap() && !CHANGES_OF_MSK.equals(rules.getTransitions()))
            ? rules.getOffset(time)
            : change.getOffsetAfter();
    return shifted(local, -offset.getTotalSeconds());
  }

  static long shifted(long micros, long seconds) {
    try {
      return Math.addExact(micros, seconds * MICROS_PER_SECOND);
    } catch (ArithmeticException _) {
      throw new StowageException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
    }
  }
}
