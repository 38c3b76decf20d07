package io.stowage.model.expr;

/**
 * An expression that needs no evaluation: a column or a constant. Partitioning keys are of this
 * type.
 */
public sealed interface Operand extends Expr permits Column, Literal {}
