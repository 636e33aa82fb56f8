package org.seqshard.query.sql.run;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.regex.Pattern;

/**
 * A pattern of LIKE. Calcite's own translation backtracks, so that twenty percent signs never end;
 * here each piece between two of them is taken at its first place and never given back.
 *
 * @param escape one character, or empty
 */
record LikePattern(String pattern, String escape, boolean ignoreCase) {
  private static final LoadingCache<LikePattern, Pattern> COMPILED =
      Caffeine.newBuilder().maximumSize(100).executor(Runnable::run).build(LikePattern::compile);

  boolean matches(String text) {
    return COMPILED.get(this).matcher(text).matches();
  }

  private Pattern compile() {
    var regex = new StringBuilder();
    var piece = new StringBuilder();
    String skip = "";
    boolean escaped = false;
    for (String letter : pattern.codePoints().mapToObj(Character::toString).toList()) {
      boolean special = !escaped;
      escaped = special && letter.equals(escape);
      if (special && !escaped && letter.equals("%")) {
        regex.append("(?>").append(skip).append(piece).append(')');
        piece.setLength(0);
        skip = ".*?";
      } else if (!escaped) {
        piece.append(special && letter.equals("_") ? "." : Pattern.quote(letter));
      }
    }
    int flags = Pattern.DOTALL | (ignoreCase ? Pattern.CASE_INSENSITIVE | Pattern.UNICODE_CASE : 0);
    return Pattern.compile(regex + skip + piece, flags);
  }
}
