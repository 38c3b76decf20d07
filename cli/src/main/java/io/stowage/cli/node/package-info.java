/** One node as a process: what it is to be, the JVM that fits it, and its start. */
@NullMarked
package io.stowage.cli.node;

import org.jspecify.annotations.NullMarked;
