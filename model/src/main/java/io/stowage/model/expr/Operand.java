package io.stowage.model.expr;

/** An expression that needs no computing. Rows are routed by these. */
public sealed interface Operand extends Expr permits Column, Literal {}
