# shellcheck shell=bash
# Makes the JVM's ahead-of-time caches: linked classes, and the compiler's profiles of real traffic.
# They hold for one JDK only, so they cannot be shipped. See journal/start-up.md.

# The JVM drops a cache if a jar's date has changed, as it does in a copy. Builds never change.
backdate_jars() {
  find "$1" -maxdepth 2 -name '*.jar' -mtime -365 -exec touch -d 2020-01-01T00:00:00Z {} + \
    2>/dev/null || true
}

rehearse() {
  local app=$1 caches=$2 work java=("$JAVA_HOME/bin/java" "@$1/jvm/all.options")
  echo "Preparing seqshard to start quickly. This takes a minute or two, once." >&2
  backdate_jars "$app"
  work=$(mktemp -d "$app/rehearsal.XXXXXX")
  if "${java[@]}" "@$app/jvm/node.options" "-XX:AOTCacheOutput=$work/node.aot" \
    -cp "$app/seqshard.jar" org.seqshard.tools.cli.Rehearsal "$work/nodes" "$app" "$work/client.aot" \
    </dev/null >"$work/log" 2>&1; then
    mkdir -p "$caches"
    mv "$work"/*.aot "$caches"
  else
    mkdir -p "$caches"
    mv "$work/log" "$caches"
    echo "That failed, which only costs time. See $caches/log." >&2
  fi
  rm -rf "$work"
}

# Prints the folder of the caches for this JDK and build, and makes them first if asked to and able.
# Some JVMs do not check a cache against the jars, and would run another build's classes from it.
aot_caches() {
  local app=$1 wanted=$2 caches
  caches=$app/aot-$(cat "$JAVA_HOME/release" "$app/seqshard.jar" | cksum | tr ' ' -)
  if [[ ! -d $caches && $wanted == on && -w $app ]]; then
    rehearse "$app" "$caches"
  elif [[ -d $caches && $wanted == on ]]; then
    backdate_jars "$app"
  fi
  echo "$caches"
}
