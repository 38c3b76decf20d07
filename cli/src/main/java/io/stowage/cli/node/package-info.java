/** Runs one node as a process: its settings, the flags of its JVM, and its entry point. */
@NullMarked
package io.stowage.cli.node;

import org.jspecify.annotations.NullMarked;
