package io.stowage.model.stage;

/**
 * What one operator of a task cost, without its inputs.
 *
 * @param node the operator's number in its stage
 * @param micros elapsed time on the task's thread
 */
public record OperatorWork(int node, long micros, long spilledBytes) {}
