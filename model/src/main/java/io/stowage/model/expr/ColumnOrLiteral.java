package io.stowage.model.expr;

/**
 * An expression that needs no evaluation: a column or a constant. Partitioning keys are of this
 * type.
 */
public sealed interface ColumnOrLiteral extends Expr permits Column, Literal {}
