package io.stowage.acceptance.sqlfuzz.choice;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The choices that made one part of a query, and those of its own parts. Zero is always the
 * simplest choice, and a choice that is missing counts as zero.
 *
 * @param label the kind of part, such as a predicate
 */
public record ChoiceTree(String label, List<Integer> numbers, List<ChoiceTree> parts) {
  /** The label of a list. A list has a single number, which counts its optional elements. */
  static final String LIST = "list";

  static ChoiceTree simplest(String label) {
    return new ChoiceTree(label, List.of(), List.of());
  }

  ChoiceTree part(String kind, long ordinal) {
    return parts.stream()
        .filter(part -> part.label.equals(kind))
        .skip(ordinal)
        .findFirst()
        .orElse(simplest(kind));
  }

  /** Trees that differ from this one by one simplification. Those nearest the root come first. */
  Stream<ChoiceTree> simplifications() {
    return Stream.of(
            Stream.of(simplest(label)),
            descendants().filter(descendant -> descendant.label.equals(label)),
            withoutAnElement(),
            withALowerNumber(),
            withASimplerPart())
        .flatMap(trees -> trees);
  }

  private Stream<ChoiceTree> descendants() {
    return parts.stream().flatMap(part -> Stream.concat(Stream.of(part), part.descendants()));
  }

  private Stream<ChoiceTree> withoutAnElement() {
    if (!label.equals(LIST)) {
      return Stream.empty();
    }
    List<Integer> fewer = numbers.stream().map(count -> Math.max(0, count - 1)).toList();
    return positions(parts).map(i -> new ChoiceTree(label, fewer, spliced(parts, i, List.of())));
  }

  private Stream<ChoiceTree> withALowerNumber() {
    return positions(numbers)
        .flatMap(
            i ->
                IntStream.range(0, Math.min(numbers.get(i), 3))
                    .mapToObj(
                        lower ->
                            new ChoiceTree(label, spliced(numbers, i, List.of(lower)), parts)));
  }

  private Stream<ChoiceTree> withASimplerPart() {
    return positions(parts)
        .flatMap(
            i ->
                parts
                    .get(i)
                    .simplifications()
                    .map(
                        simpler ->
                            new ChoiceTree(label, numbers, spliced(parts, i, List.of(simpler)))));
  }

  private static Stream<Integer> positions(List<?> list) {
    return IntStream.range(0, list.size()).boxed();
  }

  private static <T> List<T> spliced(List<T> list, int position, List<T> replacement) {
    List<T> result = new ArrayList<>(list);
    result.remove(position);
    result.addAll(position, replacement);
    return result;
  }
}
