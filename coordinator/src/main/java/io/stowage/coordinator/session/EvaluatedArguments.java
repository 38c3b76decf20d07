package io.stowage.coordinator.session;

import java.util.List;
import java.util.Optional;

/**
 * The arguments of an EXECUTE.
 *
 * @param values their texts, cast to the types of the parameters
 * @param meaning what a job key stands for: their words, and the settings that they have read. The
 *     values would not do, since those of {@code now()} differ in a repeat.
 */
public record EvaluatedArguments(List<Optional<String>> values, String meaning) {}
