/**
 * Hash joins and merge joins. They differ in how they find the build rows that each probe row may
 * match, and share the code that turns those candidates into output.
 */
@NullMarked
package io.stowage.execution.join;

import org.jspecify.annotations.NullMarked;
