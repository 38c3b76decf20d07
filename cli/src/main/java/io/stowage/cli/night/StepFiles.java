package io.stowage.cli.night;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.stowage.catalog.job.JobReceipt;
import io.stowage.cli.night.ExternalInput.ListedFile;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Lists the external inputs of steps, once for each plan, and compares them with the record. */
final class StepFiles {
  private final NightSteps steps;
  private final RetryingJobSubmitter cluster;
  private final Map<ExternalInput, List<ListedFile>> listings = new ConcurrentHashMap<>();
  private final Map<NightMember, List<ExternalInput>> inputs = new ConcurrentHashMap<>();
  private final Map<NightMember, Set<Long>> gone = new ConcurrentHashMap<>();
  private final Map<NightMember, Set<Long>> changed = new ConcurrentHashMap<>();

  StepFiles(NightSteps steps, RetryingJobSubmitter cluster) {
    this.steps = steps;
    this.cluster = cluster;
  }

  List<ExternalInput> inputsOf(NightMember step) {
    return inputs.computeIfAbsent(step, steps::externalInputsOf);
  }

  boolean areComparable(NightMember step) {
    return inputsOf(step).stream().allMatch(ExternalInput::isComparable);
  }

  /** Lists the inputs of all steps that are done, several at a time. */
  void listAhead(int concurrency) {
    steps.members().parallelStream().filter(NightMember::isDone).forEach(this::inputsOf);
    List<ExternalInput> all =
        steps.members().stream()
            .filter(
                it -> it.result().filter(done -> !done.inputs().listing().isEmpty()).isPresent())
            .flatMap(it -> inputsOf(it).stream())
            .distinct()
            .toList();
    listings.putAll(
        all.stream()
            .gather(
                Gatherers.mapConcurrent(
                    concurrency, input -> Map.entry(input, cluster.list(input))))
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  List<ListedFile> of(NightMember step) {
    return list(step, input -> listings.computeIfAbsent(input, cluster::list));
  }

  List<ListedFile> listAgain(NightMember step) {
    return list(step, cluster::list);
  }

  /** An Iceberg table is listed by its last name, unless the step reads a namesake too. */
  private List<ListedFile> list(
      NightMember step, Function<ExternalInput, List<ListedFile>> lister) {
    List<ListedFile> all =
        inputsOf(step).stream().flatMap(input -> lister.apply(input).stream()).toList();
    List<ListedFile> tables = all.stream().filter(it -> it.table().isPresent()).toList();
    return all.stream()
        .map(
            file ->
                tables.stream()
                        .anyMatch(
                            it -> it.url().equals(file.url()) && !it.table().equals(file.table()))
                    ? file.at(JobReceipt.OUTSIDE + file.table().orElseThrow())
                    : file)
        .toList();
  }

  static InputListing recordedFor(NightMember step) {
    return InputListing.parse(
        step.result().map(it -> it.inputs().listing()).orElse(ByteString.EMPTY));
  }

  /** Whether a file that the step has read may have other contents now. */
  boolean hasChanged(ListedFile file, NightMember step) {
    return changed
        .computeIfAbsent(step, _ -> InputListing.of(of(step)).changedSince(recordedFor(step)))
        .contains(InputListing.placeOf(file.url()));
  }

  /**
   * The places of the files that a step has read and no longer finds. Those of a step that it
   * corrects count too, unless the correction has turned to other files altogether.
   */
  Set<Long> goneFor(NightMember step) {
    return gone.computeIfAbsent(step, this::findGone);
  }

  private Set<Long> findGone(NightMember step) {
    Set<Long> lost = new HashSet<>(recordedFor(step).files().keySet());
    for (NightMember old :
        inputsOf(step).isEmpty() ? List.<NightMember>of() : steps.correctedBy(step)) {
      Set<Long> then = recordedFor(old).files().keySet();
      Set<Long> left = then.isEmpty() || !old.hasJob() ? Set.of() : placesOf(old);
      if (!then.isEmpty()
          && (placesOf(step).isEmpty()
              || !Collections.disjoint(placesOf(step), Sets.union(then, left)))) {
        lost.addAll(Sets.difference(then, left));
      }
    }
    return lost.isEmpty() ? lost : Set.copyOf(Sets.difference(lost, placesOf(step)));
  }

  private Set<Long> placesOf(NightMember step) {
    return InputListing.of(of(step)).files().keySet();
  }
}
