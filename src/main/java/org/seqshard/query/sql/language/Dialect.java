package org.seqshard.query.sql.language;

import org.apache.calcite.sql.validate.SqlAbstractConformance;

/** Where we are more lenient than the SQL standard, mostly as PostgreSQL is. */
final class Dialect extends SqlAbstractConformance {
  @Override
  public boolean isBangEqualAllowed() {
    return true;
  }

  @Override
  public boolean isPercentRemainderAllowed() {
    return true;
  }

  @Override
  public boolean isGroupByAlias() {
    return true;
  }

  @Override
  public boolean isGroupByOrdinal() {
    return true;
  }

  /** {@link Aliases} resolves those of HAVING, but Calcite asks this for QUALIFY too. */
  @Override
  public boolean isHavingAlias() {
    return true;
  }

  @Override
  public boolean isSortByAlias() {
    return true;
  }

  @Override
  public boolean isSortByOrdinal() {
    return true;
  }

  @Override
  public boolean isOffsetLimitAllowed() {
    return true;
  }

  /** Otherwise CASE and VALUES pad their shorter literals with spaces. */
  @Override
  public boolean shouldConvertRaggedUnionTypesToVarying() {
    return true;
  }
}
