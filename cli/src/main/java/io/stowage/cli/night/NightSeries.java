package io.stowage.cli.night;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.stowage.catalog.client.NightReader;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.catalog.nightrecord.NameWrite;
import io.stowage.catalog.nightrecord.Night;
import io.stowage.catalog.nightrecord.NightCall;
import io.stowage.catalog.nightrecord.NightReply;
import io.stowage.catalog.nightrecord.NightStep;
import io.stowage.catalog.nightrecord.StepId;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A night and the user's others that have run one of its files, as the catalog has recorded them.
 * The dates of a backfill are in the order of the calendar, and other nights in that of their first
 * runs. It reads only as much of the record as a plan turns out to need.
 */
final class NightSeries {
  private static final Pattern DATED = Pattern.compile("(?s)(.*)@\\d{4}-\\d\\d-\\d\\d");
  private static final int NAMES_AT_ONCE = 1000;

  private final RetryingJobSubmitter cluster;
  private final Night own;
  private final List<Night> inOrder;
  private final Map<Long, Integer> ranks = new HashMap<>();
  private final List<NightStep> ownSteps;
  private final Map<Long, Map<Long, NightMember>> otherMembers = new HashMap<>();
  private final Map<String, NightReply.NameTimeline> timelines = new HashMap<>();
  private final Map<NightCall, Boolean> verdicts = new HashMap<>();
  private final Set<String> knownStates = new HashSet<>();
  private final Map<String, List<Watermarks.Column>> columns = new HashMap<>();
  private long since;
  private int edition;

  /** {@code own} need not be among {@code all} yet. */
  NightSeries(RetryingJobSubmitter cluster, Night own, List<Night> all) {
    this.cluster = cluster;
    this.own = own;
    List<Night> live =
        Stream.concat(
                Stream.of(own), all.stream().filter(it -> it.id() != own.id() && !it.isExpired()))
            .toList();
    Map<Long, Long> starts = new HashMap<>();
    Map<String, Long> earliest = new HashMap<>();
    for (Night night :
        live.stream().sorted(Comparator.comparing(Night::name).reversed()).toList()) {
      Matcher dated = DATED.matcher(night.name());
      starts.put(
          night.id(),
          dated.matches() ? earliest.merge(dated.group(1), night.id(), Math::min) : night.id());
    }
    inOrder =
        live.stream()
            .sorted(
                Comparator.comparing((Night it) -> starts.getOrDefault(it.id(), 0L))
                    .thenComparing(Night::name))
            .toList();
    inOrder.forEach(night -> ranks.put(night.id(), ranks.size()));
    since = fromOwnOn().stream().mapToLong(Long::longValue).min().orElseThrow();
    ownSteps = stepsOf(own.id());
    noteStatesReadBy(ownSteps);
  }

  private void noteStatesReadBy(List<NightStep> steps) {
    steps.stream()
        .flatMap(step -> step.result().stream())
        .forEach(result -> knownStates.addAll(result.reads().values()));
  }

  Night own() {
    return own;
  }

  List<NightStep> ownSteps() {
    return ownSteps;
  }

  int ownRank() {
    return rankOf(own.id()).orElseThrow();
  }

  Optional<Integer> rankOf(long night) {
    return Optional.ofNullable(ranks.get(night));
  }

  /** The ids of this night and of the later ones. */
  List<Long> fromOwnOn() {
    return inOrder.stream().skip(ownRank()).map(Night::id).toList();
  }

  /** In their order. */
  List<Long> laterNights() {
    return inOrder.stream().skip(ownRank() + 1L).map(Night::id).toList();
  }

  /** Those of the night before this one. */
  List<NightStep> previousSteps() {
    return ownRank() == 0 ? List.of() : stepsOf(inOrder.get(ownRank() - 1).id());
  }

  List<NightStep> stepsOf(long night) {
    return new NightReader(cluster::call).stepsOf(night).toList();
  }

  /** Rises whenever more of the record has been read, after which a plan must be made anew. */
  int edition() {
    return edition;
  }

  /** Empty until {@link #readMembers} has been called for that night. */
  Optional<NightMember> otherMember(StepId id) {
    return Optional.ofNullable(otherMembers.getOrDefault(id.night(), Map.of()).get(id.step()));
  }

  /** It reads none of an earlier night, whose steps never run again. */
  void readMembers(long night) {
    if (ranks.getOrDefault(night, 0) <= ownRank() || otherMembers.containsKey(night)) {
      return;
    }
    int rank = rankOf(night).orElseThrow();
    List<NightStep> steps = stepsOf(night);
    Map<String, Long> lastRuns = StepMatcher.lastRunsOf(steps);
    Map<Long, NightMember> members = new HashMap<>();
    for (NightStep step : steps) {
      var id = new StepId(night, step.id());
      if (step.result().isPresent()
          && Objects.equals(lastRuns.get(step.plan().file()), step.plan().lastRun())) {
        members.put(
            step.id(), recordedMember(id, NightMember.orderOf(rank, step.plan().position()), step));
      }
    }
    otherMembers.put(night, members);
    noteStatesReadBy(steps);
    timelines.values().removeIf(it -> it.state().equals(JobReceipt.UNKNOWN));
    edition++;
  }

  NightMember recordedMember(StepId id, long order, NightStep step) {
    String file = step.plan().file();
    return new NightMember(
        id,
        order,
        step.plan(),
        Optional.of(step),
        Optional.empty(),
        () ->
            ((NightReply.Script) cluster.call(new NightCall.ReadScript(id)))
                .text()
                .map(text -> JobFileParser.parse(file, file, text).getFirst()));
  }

  String nameOf(long night) {
    return inOrder.get(rankOf(night).orElseThrow()).name();
  }

  String titleOf(NightMember step) {
    return step.id.night() == own.id()
        ? step.title()
        : step.title() + " of " + nameOf(step.id.night());
  }

  List<Watermarks.Column> columnsOf(String table) {
    return columns.computeIfAbsent(table, cluster::columnsOf);
  }

  /** Without SELECT, no version of a table is found, however long it is kept. */
  boolean mayRead(String name) {
    return allows(new NightCall.MayRead(name));
  }

  /** Lets timelines go back before this night. */
  void readEarlierWrites() {
    if (since > 0 && ownRank() > 0) {
      since = 0;
      List<String> names = List.copyOf(timelines.keySet());
      timelines.clear();
      read(names);
      edition++;
    }
  }

  void read(Collection<String> names) {
    for (List<String> some :
        Iterables.partition(
            Iterables.filter(names, name -> !timelines.containsKey(name)), NAMES_AT_ONCE)) {
      keep(cluster.call(new NightCall.ReadTimelines(some, since, Set.of())));
      List<String> unknown =
          some.stream()
              .filter(
                  name ->
                      !NameWrite.isOutside(name)
                          && timelineOf(name).state().equals(JobReceipt.UNKNOWN))
              .toList();
      if (!unknown.isEmpty()) {
        keep(cluster.call(new NightCall.ReadTimelines(unknown, since, knownStates)));
      }
    }
  }

  private void keep(NightReply reply) {
    ((NightReply.Timelines) reply).timelines().forEach(it -> timelines.put(it.name(), it));
  }

  NightReply.NameTimeline timelineOf(String name) {
    if (!timelines.containsKey(name)) {
      read(List.of(name));
    }
    return Objects.requireNonNull(timelines.get(name));
  }

  /** Without the present states, which {@link #timelineOf} looks up. */
  List<NightReply.NameTimeline> outsideWrites() {
    return ((NightReply.Timelines)
            cluster.call(
                new NightCall.ReadOutsideWrites(
                    since == 0 ? Lists.transform(inOrder, Night::id) : fromOwnOn())))
        .timelines();
  }

  boolean existedBefore(String name) {
    NightReply.NameTimeline timeline = timelineOf(name);
    return !NameWrite.isOutside(name)
        && !timeline.writes().stream()
            .filter(write -> write.step().night() == own.id())
            .findFirst()
            .map(NameWrite::before)
            .orElse(timeline.state())
            .isEmpty();
  }

  boolean allows(NightCall question) {
    return verdicts.computeIfAbsent(
        question, _ -> ((NightReply.Verdict) cluster.call(question)).yes());
  }
}
