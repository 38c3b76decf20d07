package io.stowage.model.stage;

import io.stowage.model.table.FieldStatistics;

/**
 * The statistics of one field over the rows that one task wrote.
 *
 * @param distinctValues the ranks of a {@link DistinctSketch}, so that tasks' counts can be merged
 * @param tied whether it is a sort key, and two rows of one file agree in it and in all before it
 */
public record WrittenFieldStatistics(
    FieldStatistics statistics, ImmutableBytes distinctValues, boolean tied) {}
