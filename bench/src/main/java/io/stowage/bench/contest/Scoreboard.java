package io.stowage.bench.contest;

import static java.util.stream.Collectors.joining;

import com.google.errorprone.annotations.FormatMethod;
import io.stowage.bench.night.ClusterUse;
import io.stowage.bench.night.Figures;
import io.stowage.bench.night.Report;
import io.stowage.bench.systems.Cost;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** Formats a comparison as tables for a terminal, with the most important figures last. */
final class Scoreboard {
  private static final String TURN =
      "%-5s %-7s %9s %6s %6s %8s %8s %7s %9s %8s %9s %11s %9s %9s %6s";

  private final Standings standings;
  private final List<String> lines = new ArrayList<>();

  Scoreboard(Standings standings) {
    this.standings = standings;
  }

  List<String> lines(String ifAllRight) {
    setbacks("aware ran slower than blind", "ms", standings.ranSlower());
    setbacks("aware moved more than blind", "bytes", standings.movedMore());
    headings("template", standings.templates());
    headings("group", standings.groups());
    problems();
    rounds();
    network();
    ratios(ifAllRight);
    return lines;
  }

  private void setbacks(String what, String unit, List<Setback> setbacks) {
    if (!standings.contestants().containsAll(List.of(Contestant.AWARE, Contestant.BLIND))) {
      return;
    }
    lines.add("Jobs in which " + what + ": " + setbacks.size());
    setbacks.stream()
        .sorted(Comparator.comparing(Setback::template))
        .map(
            job ->
                text(
                    "  %-36s %,14.0f against %,14.0f %s",
                    job.job(), job.aware(), job.blind(), unit))
        .forEach(lines::add);
    lines.add("");
  }

  private void headings(String kind, Map<Contestant, Map<String, Figures>> figures) {
    List<Contestant> contestants = standings.contestants();
    row(
        kind,
        contestants.stream().map(contestant -> contestant + " p50 ms"),
        contestants.stream().map(contestant -> contestant + " wire MB"));
    for (String heading : Objects.requireNonNull(figures.get(contestants.getFirst())).keySet()) {
      List<Figures> each =
          contestants.stream()
              .map(contestant -> Objects.requireNonNull(figures.get(contestant)))
              .map(byHeading -> Objects.requireNonNull(byHeading.get(heading)))
              .toList();
      row(
          heading,
          each.stream().map(one -> text("%.1f", one.elapsedMs().p50())),
          each.stream().map(one -> millions(one, Cost.WIRE_BYTES)));
    }
    lines.add("");
  }

  private void row(String heading, Stream<String> times, Stream<String> bytes) {
    lines.add(
        text("%-22s", heading)
            + Stream.concat(times, bytes).map(cell -> text("%15s", cell)).collect(joining()));
  }

  private void problems() {
    for (Round round : standings.rounds()) {
      round
          .turns()
          .forEach(
              (contestant, turn) ->
                  turn.report().problems().forEach(line -> lines.add(contestant + ": " + line)));
    }
  }

  private void rounds() {
    lines.add(
        text(
            TURN,
            "round",
            "",
            "jobs/hour",
            "wrong",
            "failed",
            "p50 ms",
            "p99 ms",
            "cpu s",
            "others' s",
            "wire MB",
            "broadcast",
            "shuffled MB",
            "M sorted",
            "exchanges",
            "sorts"));
    for (Round round : standings.rounds()) {
      for (Contestant contestant : standings.contestants()) {
        Round.Turn turn = round.turn(contestant);
        Report report = turn.report();
        Figures total = report.total();
        lines.add(
            text(
                TURN,
                round.number(),
                contestant,
                report.jobsPerHour(),
                total.wrong(),
                total.failed(),
                text("%.1f", total.elapsedMs().p50()),
                text("%.1f", total.elapsedMs().p99()),
                text("%.1f", turn.cpuSeconds()),
                text("%.1f", turn.othersCpuSeconds()),
                millions(total, Cost.WIRE_BYTES),
                millions(total, Cost.BROADCAST_BYTES),
                millions(total, Cost.SHUFFLED_BYTES),
                millions(total, Cost.SORTED_ROWS),
                count(total, Cost.EXCHANGES),
                count(total, Cost.SORTS)));
      }
    }
  }

  private void network() {
    lines.add("");
    for (Round round : standings.rounds()) {
      for (Contestant contestant : standings.contestants()) {
        ClusterUse use = round.report(contestant).cluster();
        if (use != null) {
          lines.add(text("%-5s %-7s %s", round.number(), contestant, use.summary()));
        }
      }
    }
  }

  private void ratios(String ifAllRight) {
    lines.add("");
    lines.add(text("%-32s %8s %8s   %s", "ratio", "median", "worst", "by round"));
    for (Ratio ratio : standings.ratios()) {
      lines.add(
          text(
              "%-16s %-15s %8.3f %8.3f   %s",
              standings.contestants().getFirst() + " / " + ratio.rival(),
              ratio.figure(),
              ratio.median(),
              ratio.worst(),
              ratio.rounds().stream().map(value -> text("%.3f", value)).collect(joining(" "))));
    }
    lines.add(
        standings.problems() == 0
            ? ifAllRight
            : standings.problems() + " jobs failed or were wrong: these ratios do not count.");
  }

  private static String millions(Figures figures, Cost cost) {
    return figures.costs().of(cost).map(amount -> text("%.1f", amount / 1e6)).orElse("-");
  }

  private static String count(Figures figures, Cost cost) {
    return figures.costs().of(cost).map(amount -> text("%.0f", amount)).orElse("-");
  }

  @FormatMethod
  private static String text(String format, Object... values) {
    return String.format(Locale.ROOT, format, values);
  }
}
