/** The rules of the code's structure, checked on the compiled classes of every module. */
@NullMarked
package io.stowage.acceptance.architecture;

import org.jspecify.annotations.NullMarked;
