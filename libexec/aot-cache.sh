# Sourced by bin/leasefs, whose variables home, jar_directory, classpath and java_options it uses. Keeps the JVM's
# ahead-of-time cache of the client commands, which spares them most of their class loading.

# Prints the path of the cache. Its name depends on the JDK, the launcher and every jar, so a stale one is never used.
get_aot_cache_path() {
  local checksum
  checksum=$(shopt -s nullglob && stat --dereference --format '%n %i %s %y' "$JAVA_HOME/lib/modules" \
    "$home/bin/leasefs" "$jar_directory"/*.jar "$jar_directory"/lib/* 2>/dev/null | sha256sum) || return 1
  echo "$jar_directory/aot/${checksum:0:32}.aot"
}

# Publishes cache $1 whole, by a rename. If the training run fails, the file is empty, so that it is not repeated.
create_aot_cache() {
  local cache_path=$1 directory=${1%/*}
  mkdir -p "$directory" && exec 9>"$directory/lock" && flock --nonblock 9 && [[ ! -e $cache_path ]] || return 0
  rm -f "$directory"/*.aot "$directory"/pending*
  local status=0 timeout_status=124
  LC_ALL=C.UTF-8 CLASSPATH=$classpath timeout 600 nice "$JAVA_HOME/bin/java" "${java_options[@]}" \
    "-XX:AOTCacheOutput=$directory/pending" io.leasefs.cli.TrainingRun && sync "$directory/pending" || status=$?
  # On a busy machine it may time out, and a later command tries again.
  ((status != timeout_status)) || return 0
  ((status == 0)) || : >"$directory/pending"
  if [[ $(get_aot_cache_path) == "$cache_path" ]]; then
    mv "$directory/pending" "$cache_path"
  fi
}

# Adds the cache to java_options, or starts to create it in the background. Commands never wait for it.
add_aot_cache_option() {
  local cache_path
  cache_path=$(get_aot_cache_path) || return 0
  if [[ -s $cache_path ]]; then
    # The JVM starts without a cache that has vanished or that it cannot map, which needs no message.
    java_options+=("-XX:AOTCache=$cache_path" '-Xlog:aot*=off,cds*=off:stderr')
  elif [[ ! -e $cache_path && -w $jar_directory ]]; then
    # Job control gives it a process group of its own. It must hold none of the caller's pipes or locks open.
    (
      set -m
      {
        for descriptor in /proc/self/fd/*; do
          descriptor=${descriptor##*/}
          ((descriptor <= 2)) || exec {descriptor}>&-
        done
        cd / && create_aot_cache "$cache_path"
      } &
    ) </dev/null &>/dev/null
  fi
}
