# Sourced by bin/leasefs, whose variables home, jar_directory, classpath and java_options it uses. Keeps the JVM's
# ahead-of-time caches, which spare a command most of its class loading. A cache is valid only for one set of JVM
# options, so the client commands share one and each kind of server has its own.
aot_directory=${LEASEFS_CACHE_DIRECTORY:-$jar_directory}/aot

# Prints the path of the cache named $1. It depends on the JDK, the launcher and every jar, so a stale one is never used.
get_aot_cache_path() {
  local checksum
  checksum=$(shopt -s nullglob && stat --dereference --format '%n %i %s %y' "$JAVA_HOME/lib/modules" \
    "$home/bin/leasefs" "$jar_directory"/*.jar "$jar_directory"/lib/* 2>/dev/null | sha256sum) || return 1
  echo "$aot_directory/$1-${checksum:0:32}.aot"
}

# Publishes the cache named $1 whole, by a rename. If its training class $2 fails, the file is empty, so that the run is
# not repeated.
create_aot_cache() {
  local name=$1 training_class=$2 cache_path=$3 pending_directory=$aot_directory/pending
  # One process per name waits for the lock that all training runs share.
  mkdir -p "$aot_directory" && exec 8>"$aot_directory/$name.lock" 9>"$aot_directory/lock" &&
    flock --nonblock 8 && flock 9 && [[ ! -e $cache_path ]] || return 0
  rm -rf "$aot_directory/$name"-*.aot "$pending_directory"
  mkdir "$pending_directory"
  local status=0 timeout_status=124 pending_path=$pending_directory/cache
  LC_ALL=C.UTF-8 CLASSPATH=$classpath timeout 600 nice "$JAVA_HOME/bin/java" "${java_options[@]}" \
    "-Djava.io.tmpdir=$pending_directory" "-XX:AOTCacheOutput=$pending_path" "$training_class" &&
    sync "$pending_path" || status=$?
  ((status == 0)) || : >"$pending_path"
  # On a busy machine it may time out, and a later command tries again.
  if ((status != timeout_status)) && [[ $(get_aot_cache_path "$name") == "$cache_path" ]]; then
    mv "$pending_path" "$cache_path"
  fi
  rm -rf "$pending_directory"
}

# Adds the cache named $1 to java_options, or starts to create it in the background with training class $2. Commands
# never wait for it.
add_aot_cache_option() {
  local cache_path
  cache_path=$(get_aot_cache_path "$1") || return 0
  if [[ -s $cache_path ]]; then
    # The JVM starts without a cache that has vanished or that it cannot map, which needs no message.
    java_options+=("-XX:AOTCache=$cache_path" '-Xlog:aot*=off,cds*=off:stderr')
  elif [[ ! -e $cache_path && -w ${aot_directory%/*} ]]; then
    # Job control gives it a process group of its own. It must hold none of the caller's pipes or locks open.
    (
      set -m
      {
        for descriptor in /proc/self/fd/*; do
          descriptor=${descriptor##*/}
          ((descriptor <= 2)) || exec {descriptor}>&-
        done
        cd / && create_aot_cache "$1" "$2" "$cache_path"
      } &
    ) </dev/null &>/dev/null
  fi
}
