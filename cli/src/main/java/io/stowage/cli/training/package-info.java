/** The training run at the end of a build, from which the JVM makes its ahead-of-time caches. */
@NullMarked
package io.stowage.cli.training;

import org.jspecify.annotations.NullMarked;
