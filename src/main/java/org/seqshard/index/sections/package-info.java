/**
 * The frame of files that hold blocks of many samples, family by family: regions, marks and
 * spellings. A reader of one section finds its blocks side by side, in order of family.
 */
@NullMarked
package org.seqshard.index.sections;

import org.jspecify.annotations.NullMarked;
