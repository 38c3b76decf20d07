/**
 * The transformation rules, one to a class, and what they share. {@link
 * io.stowage.optimizer.transform.rules.TransformationRules} lists them.
 */
@NullMarked
package io.stowage.optimizer.transform.rules;

import org.jspecify.annotations.NullMarked;
