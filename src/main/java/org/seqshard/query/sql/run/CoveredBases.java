package org.seqshard.query.sql.run;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.seqshard.common.Locus;

/** {@code covered_bases} where no scan gives it. Calcite finds the three methods by their names. */
public final class CoveredBases {
  private final List<Locus> loci = new ArrayList<>();

  private CoveredBases() {}

  public static CoveredBases init() {
    return new CoveredBases();
  }

  public static CoveredBases add(CoveredBases group, Locus locus) {
    group.loci.add(locus);
    return group;
  }

  public static long result(CoveredBases group) {
    Collections.sort(group.loci);
    long bases = 0;
    long coveredTo = 0;
    Locus previous = null;
    for (Locus locus : group.loci) {
      if (previous == null || !RowFunctions.onOneContig(previous, locus)) {
        coveredTo = 0;
      }
      bases += Math.max(0, locus.end() - Math.max(locus.start(), coveredTo));
      coveredTo = Math.max(coveredTo, locus.end());
      previous = locus;
    }
    return bases;
  }
}
