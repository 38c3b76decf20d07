package io.stowage.optimizer.search;

/** One way to meet a goal: physical steps, down to the goals that they set their inputs. */
public sealed interface Recipe permits Goal, Step {}
